// Answers as a table: for those who cannot see the chart, or want the figures.

import { figureOf } from "../data/answers.js";
import { badge, el, table } from "../dom.js";
import { number, when, withBound } from "../format.js";

export function answerTable(query, answers) {
  const row = (answer) => {
    const figure = figureOf(answer);
    return [
      when(answer.round),
      figure ? withBound(query, figure) : "none",
      `${number(answer.contributors)} of ${number(answer.members)}`,
      answer.revision,
      el("span", {}, badge(answer.status), " ", answer.reason),
    ];
  };
  return table(
    ["Round", `Answer (${query.unit})`, "Heard", "Revision", "Status"],
    answers.map(row),
  );
}
