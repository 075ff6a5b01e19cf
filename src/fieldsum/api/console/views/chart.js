// Answers over time, with their band. Degraded rounds are hatched and refused rounds cross-hatched,
// and the line breaks at a refusal: nothing is drawn where nothing was said.

import { ACCENT, DEGRADED, GRID, hatching, INK, MUTED, REFUSED } from "../colours.js";
import { figureOf } from "../data/answers.js";
import { el } from "../dom.js";
import { clock, day, isCount, secondsOf, when, withBound } from "../format.js";

const FEWEST_ROUNDS = 12;
const AXIS = {
  stroke: MUTED,
  font: "11px Inter, sans-serif",
  grid: { stroke: GRID, width: 1 },
  ticks: { show: false },
};
const [UPPER, LOWER] = [2, 3];

export class Chart {
  #shown = null;
  #tip = el("p.float.tip", { hidden: "" });

  /** `onPick` is given the round that the reader clicks on. */
  constructor(holder, onPick) {
    const edge = { stroke: `${ACCENT}40`, width: 1, points: { show: false } };
    const options = {
      width: 0,
      height: 0,
      padding: [10, 14, 0, 0],
      legend: { show: false },
      cursor: { y: false, points: { show: false }, drag: { x: false } },
      tzDate: (seconds) => uPlot.tzDate(new Date(seconds * 1000), "Etc/UTC"),
      scales: { x: { range: () => this.#timeRange() }, y: { range: () => this.#valueRange() } },
      axes: [
        { ...AXIS, size: 26, space: 70, values: (_, ticks) => ticks.map(tickLabel) },
        { ...AXIS, size: 54 },
      ],
      series: [
        {},
        { stroke: ACCENT, width: 2, points: { size: 4, space: 10, fill: ACCENT } },
        edge,
        edge,
      ],
      bands: [{ series: [UPPER, LOWER], fill: `${ACCENT}26` }],
      hooks: {
        drawAxes: [() => this.#shadeRounds()],
        draw: [() => this.#markRounds()],
        setCursor: [() => this.#showTip()],
      },
    };
    this.plot = new uPlot(options, [[], [], [], []], holder);
    this.plot.over.append(this.#tip);
    this.plot.over.onclick = () => this.#pointedAt() && onPick(this.#pointedAt().round);
    const fit = () =>
      holder.clientWidth &&
      this.plot.setSize({ width: holder.clientWidth, height: holder.clientHeight });
    new ResizeObserver(fit).observe(holder);
  }

  /** `shown` is `{query, answers, superseded, from, to, marked}`; the last three are rounds. */
  show(shown) {
    this.#shown = shown;
    const figures = shown.answers.map(figureOf);
    const parts = ["value", "upper", "lower"].map((part) =>
      figures.map((figure) => figure?.[part] ?? null),
    );
    this.plot.setData([shown.answers.map(({ round }) => secondsOf(round)), ...parts]);
  }

  #timeRange() {
    const { from, to } = this.#shown ?? { from: 0, to: 0 };
    return [secondsOf(from - 0.5), secondsOf(Math.max(to, from + FEWEST_ROUNDS) + 0.5)];
  }

  /** Every value is in view. An unusually wide band runs off the chart, lest it flatten the rest. */
  #valueRange() {
    const { query, answers = [] } = this.#shown ?? {};
    const figures = answers.map(figureOf).filter(Boolean);
    if (!figures.length) return [0, 1];
    const bounds = Float64Array.from(figures, ({ bound }) => bound).sort();
    const widest = Math.max(query.max_error, 2 * bounds[bounds.length >> 1]);
    const levels = figures.flatMap(({ value, lower, upper }) => [
      Math.max(lower, value - widest),
      Math.min(upper, value + widest),
    ]);
    const [low, high] = [Math.min(...levels), Math.max(...levels)];
    const margin = Math.max(0.1 * (high - low), query.max_error - (high - low) / 2) || 1;
    return [isCount(query) ? Math.max(0, low - margin) : low - margin, high + margin];
  }

  #xOf(round) {
    return this.plot.valToPos(secondsOf(round), "x", true);
  }

  /** Runs `draw` with the canvas clipped to the plot's area. */
  #clipped(draw) {
    if (!this.#shown) return;
    const { ctx, bbox } = this.plot;
    ctx.save();
    ctx.beginPath();
    ctx.rect(bbox.left, bbox.top, bbox.width, bbox.height);
    ctx.clip();
    draw(ctx, bbox, this.#shown);
    ctx.restore();
  }

  #shadeRounds() {
    this.#clipped((context, { top, height }, { query, answers }) => {
      const patterns = {
        degraded: hatching(context, DEGRADED, false),
        refused: hatching(context, REFUSED, true),
      };
      for (const { round, status } of answers.filter(({ status }) => status !== "ok")) {
        const [left, right] = [-0.5, 0.5].map((side) =>
          Math.round(this.#xOf(round + side * query.every)),
        );
        context.fillStyle = patterns[status];
        context.fillRect(left, top, Math.max(right - left, 2), height);
      }
    });
  }

  #markRounds() {
    this.#clipped((context, { top, height }, { superseded, marked }) => {
      Object.assign(context, { strokeStyle: INK, lineWidth: devicePixelRatio });
      for (const answer of superseded.filter(figureOf)) {
        const y = this.plot.valToPos(figureOf(answer).value, "y", true);
        context.beginPath();
        context.arc(this.#xOf(answer.round), y, 3 * devicePixelRatio, 0, 2 * Math.PI);
        context.stroke();
      }
      context.fillStyle = INK;
      if (marked != null)
        context.fillRect(this.#xOf(marked) - devicePixelRatio, top, 2 * devicePixelRatio, height);
    });
  }

  #pointedAt() {
    return this.#shown?.answers[this.plot.cursor.idx];
  }

  #showTip() {
    const answer = this.#pointedAt();
    this.#tip.hidden = !answer;
    if (!answer) return;
    const figure = figureOf(answer);
    const numbers = figure && withBound(this.#shown.query, figure);
    const revised = answer.revision > 1 && `revision ${answer.revision}`;
    this.#tip.textContent = [when(answer.round), numbers, answer.status, revised]
      .filter(Boolean)
      .join(" · ");
  }
}

function tickLabel(seconds) {
  const date = new Date(seconds * 1000);
  return seconds % 86400 === 0 ? day(date) : clock(date);
}
