// Numbers, times and queries in words. Times are UTC, as everywhere in fieldsum.

import { channelNamed, state } from "./state.js";

export const number = (value, places = 0) =>
  value.toLocaleString("en-GB", { minimumFractionDigits: places, maximumFractionDigits: places });

export const percent = (share) => `${+(share * 100).toFixed(1)}%`;

export const plural = (count, thing) => `${number(count)} ${thing}${count === 1 ? "" : "s"}`;

/** The decimal places that it takes to tell multiples of `step` apart. */
export const placesOf = (step) => Math.max(0, Math.ceil(-Math.log10(step) - 1e-9));

export const isCount = (query) => query.threshold != null;

/** A mean is known more finely than one probe can read. */
export function placesFor(query) {
  if (isCount(query)) return 0;
  return placesOf(channelNamed(query.channel).step) + (query.aggregate === "mean" ? 1 : 0);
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

/** A figure of a query's, as one piece of text: "24.97 ± 0.50". */
export const withBound = (query, { value, bound }) =>
  plusMinus(value, bound, placesFor(query)).join(" ");

export const secondsOf = (round) =>
  Date.parse(state.site.start) / 1000 + round * state.site.round_s;

export const dateOf = (round) => new Date(secondsOf(round) * 1000);

const inUtc = (parts) => new Intl.DateTimeFormat("en-GB", { timeZone: "UTC", ...parts }).format;
export const clock = inUtc({ hour: "2-digit", minute: "2-digit" });
export const day = inUtc({ day: "numeric", month: "short" });

export const when = (round) => `${day(dateOf(round))} ${clock(dateOf(round))} UTC`;

export function duration(seconds) {
  if (seconds >= 2 * 86400) return plural(Math.round(seconds / 86400), "day");
  if (seconds >= 7200 || seconds === 3600) return plural(Math.round(seconds / 3600), "hour");
  if (seconds >= 60) return plural(Math.round(seconds / 60), "minute");
  return plural(Math.round(seconds), "second");
}

export const capital = (text) => text[0].toUpperCase() + text.slice(1);

/** What a query asks, such as "Mean moisture in basin b07". */
export function question(query) {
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
