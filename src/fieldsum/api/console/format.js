// Numbers, times and queries in words. Times are local to the site, wherever the reader is.

import { channelNamed, state } from "./state.js";

export const number = (value, places = 0) =>
  value.toLocaleString("en-GB", { minimumFractionDigits: places, maximumFractionDigits: places });

export const percent = (share) => `${+(share * 100).toFixed(1)}%`;

export const plural = (count, one, many = `${one}s`) =>
  `${number(count)} ${count === 1 ? one : many}`;

/** A name such as m3/s must be quoted. */
export const inSql = (name) => (/^[a-z_]\w*$/i.test(name) ? name : `"${name}"`);

/** The decimal places that it takes to tell multiples of `step` apart. */
export const placesOf = (step) => Math.max(0, Math.ceil(-Math.log10(step) - 1e-9));

export const isCount = (query) => ["sensors", "readings", "rows"].includes(query.unit);

/** A mean is known more finely than one probe can read. */
export function placesFor(query) {
  if (isCount(query)) return 0;
  if (query.columns) return placesIn(query.unit);
  return placesOf(channelNamed(query.channel).step) + (query.aggregate === "mean" ? 1 : 0);
}

/** The decimal places for a number of a table, which may be in any unit. */
export function placesIn(unit, cell) {
  const channel = state.site.channels.find(
    (each) => each.unit === unit.split("/")[0] || each.unit === unit,
  );
  if (channel) return placesOf(channel.step);
  return cell && [cell.region_value, cell.region_lower, cell.region_upper].every(Number.isInteger)
    ? 0
    : 2;
}

const SPECK = 1e-6;

/** Bounds are rounded outwards, so that what is printed never claims more than was published. */
export const roundedUp = (value, places) =>
  number(Math.ceil(value * 10 ** places - SPECK) / 10 ** places + 0, places).replace(
    /^-(?=[0.]*$)/,
    "",
  );

export const roundedDown = (value, places) =>
  number(Math.floor(value * 10 ** places + SPECK) / 10 ** places, places);

export function plusMinus(value, bound, places) {
  const shown = +value.toFixed(places) + 0;
  return [number(shown, places), `± ${roundedUp(bound + Math.abs(shown - value), places)}`];
}

const LOPSIDED = 1.5;

/** A cell of a table: "2.41 ± 0.04", or "2.41 (2.37 to 7.40)" if it reaches much further one way. */
export function intervalText(
  { region_value: value, region_lower: lower, region_upper: upper },
  places,
) {
  if (value == null) return "unknown";
  if (lower == null || upper == null) return `${number(value, places)} (unbounded)`;
  const [near, far] = [value - lower, upper - value].sort((a, b) => a - b);
  if (!far) return number(value, places);
  if (far <= LOPSIDED * near) return plusMinus(value, far, places).join(" ");
  return `${number(value, places)} (${roundedDown(lower, places)} to ${roundedUp(upper, places)})`;
}

/** A figure of a query's, as its value and its bound: `["24.97", "± 0.50"]`. */
export function partsOf(query, { value, bound, lower, upper }) {
  const isLopsided = lower != null && bound > LOPSIDED * Math.min(value - lower, upper - value);
  if (!query.columns && !isLopsided) return plusMinus(value, bound, placesFor(query));
  const cell = { region_value: value, region_lower: lower, region_upper: upper };
  const [shown, ...rest] = intervalText(cell, placesFor(query)).split(" ");
  return [shown, rest.join(" ")];
}

export const withBound = (query, figure) => partsOf(query, figure).join(" ").trim();

export const secondsOf = (round) =>
  Date.parse(state.site.start) / 1000 + round * state.site.round_s;

export const dateOf = (round) => new Date(secondsOf(round) * 1000);

export const roundAt = (time) =>
  Math.round((Date.parse(time) / 1000 - secondsOf(0)) / state.site.round_s);

/** The formatter is made on first use, since the site's zone is not known sooner. */
function local(parts, locale = "en-GB") {
  let format;
  return (date) =>
    (format ??= new Intl.DateTimeFormat(locale, { timeZone: state.site.timezone, ...parts })
      .format)(date);
}
const HOURS = { hour: "2-digit", minute: "2-digit" };
export const clock = local(HOURS);
export const day = local({ day: "numeric", month: "short" });
const clockAndZone = local({ ...HOURS, timeZoneName: "short" });

/** Such as 2027-03-01 07:00, as the language and a date field take it. */
export const plainTime = local(
  { year: "numeric", month: "2-digit", day: "2-digit", ...HOURS },
  "sv-SE",
);

/** The instant that the site's clocks show as `text`, such as 2027-03-01T07:00. */
export function fromLocal(text) {
  const asUtc = (time) => Date.parse(`${time.replace(" ", "T")}Z`);
  const step = (guess) => guess - (asUtc(plainTime(guess)) - asUtc(text));
  return new Date(step(step(asUtc(text))));
}

export const moment = (time) => `${day(new Date(time))} ${clockAndZone(new Date(time))}`;

export const when = (round) => moment(dateOf(round));

/** A time in a table is local already, and may be only a day or a month. */
export const timeText = (text) => text.slice(0, 16).replace("T", " ");

export function duration(seconds) {
  if (seconds >= 2 * 86400) return plural(Math.round(seconds / 86400), "day");
  if (seconds >= 7200 || seconds === 3600) return plural(Math.round(seconds / 3600), "hour");
  if (seconds >= 60) return plural(Math.round(seconds / 60), "minute");
  return plural(Math.round(seconds), "second");
}

export const capital = (text) => text[0].toUpperCase() + text.slice(1);

/** What a query asks, such as "Mean moisture in basin b07". */
export function question(query) {
  if (query.aggregate === "table") return query.sql.replace(/\s+/g, " ");
  const { channel, threshold } = query;
  const over = `${channel} over ${threshold} ${channelNamed(channel).unit}`;
  const subject = {
    mean: `Mean ${channel}`,
    sum: `Total ${channel}`,
    min: `Lowest ${channel}`,
    max: `Highest ${channel}`,
    quantile: `The ${query.quantile} quantile of ${channel}`,
    count_above: `Gauges with ${over}`,
    which_above: `Which gauges have ${over}`,
    map: `Map of ${channel}, in ${query.cell_m / 1000} km squares`,
  }[query.aggregate];
  return subject + whereabouts(query);
}

/** A box, polygon or height band shows as fewer members than the basin or site has probes. */
function whereabouts({ basin, channel, members, cells }) {
  const probes = state.nodes.carries[channel];
  const whole = basin ? probes.filter((id) => state.nodes.basin[id] === basin) : probes;
  if (!cells && members < whole.length)
    return ` in part of ${basin ? `basin ${basin}` : "the site"}`;
  return basin ? ` in basin ${basin}` : "";
}
