// Questions to start from, written with this site's own channels and basins.

import { dateOf, placesOf } from "../format.js";
import { channelNamed, shownRound, state } from "../state.js";

const PAST_ROUNDS = 6;

/** Pairs of a label and its SQL. */
export function examples() {
  const { channels, basins } = state.site;
  const { channel: flooding, threshold } = state.flood ?? midway(channels.at(-1).name);
  const [soil, channel] = [channels[0].name, flooding].map(inSql);
  const basin = `basin = '${(state.query?.basin ?? basins[0]).replaceAll("'", "''")}'`;
  const end = shownRound() ?? 0;
  const [from, to] = [Math.max(0, end - PAST_ROUNDS), end].map((round) =>
    dateOf(round).toISOString().replace(".000", ""),
  );
  return [
    ["One basin's mean", `SELECT AVG(${soil}) FROM sensors\nWHERE ${basin}`],
    ["How many flooded", `SELECT COUNT(*) FROM sensors\nWHERE ${channel} > ${threshold}`],
    ["Which are flooded", `SELECT GAUGES FROM sensors\nWHERE ${channel} > ${threshold}`],
    ["The highest", `SELECT MAX(${channel}) FROM sensors\nWHERE ${basin}`],
    [
      "Low ground",
      `SELECT AVG(${soil}) FROM sensors\nWHERE elevation < ${lowGroundM()}\nAT CONFIDENCE 99%`,
    ],
    ["A map", `SELECT MAP(${soil}, 2 KM) FROM sensors\nEVERY 1 HOUR`],
    [
      "The past",
      `SELECT AVG(${channel}) FROM sensors\nWHERE ${basin}\nBETWEEN '${from}' AND '${to}'`,
    ],
  ];
}

/** A name such as m3/s must be quoted. */
const inSql = (name) => (/^[a-z_]\w*$/i.test(name) ? name : `"${name}"`);

function midway(name) {
  const { min, max, step } = channelNamed(name);
  return { channel: name, threshold: ((min + max) / 2).toFixed(placesOf(step)) };
}

/** A quarter of the nodes stand lower than this. */
function lowGroundM() {
  const heights = Float64Array.from(state.nodes.elevation_m).sort();
  return Math.floor(heights[heights.length >> 2]) + 1;
}
