# Drawing 6,000 sensors in a browser

The map has to follow a time slider, so what counts is the time to show a new round, and the time for a
frame while it is dragged. `benchmarks/console_drawing.py` (at commit 6e7f6ee) measures both on the running demo, and holds the
two designs that lost.

Figures are the range of three medians of 60 frames, in milliseconds; 16.7 is 60 frames a second. They come
from headless Chromium with no GPU at 1440 by 900, on a machine busy with other work, so they are noisy: only
differences of about two to one mean anything. The time to fetch a round is not in them.

| design | new round | drag |
| --- | --- | --- |
| a Leaflet marker for each sensor, in SVG | 65 to 113 | 17 |
| a Leaflet marker for each sensor, on canvas | 26 to 39 | 17 |
| a blurred grid, redrawn on every move (commit 26407df) | 34 to 61 | 17 to 31 |
| **a coarser blurred grid, slid while the map moves** | 16 to 25 | 17 |
| the tree, redrawn on every move, one path a colour (26407df) | 92 to 109 | 44 to 81 |
| **the tree, slid, one path a link** | 41 to 66 | 17 |
| battery dots, redrawn on every move, one path a colour (26407df) | 104 to 118 | 70 to 81 |
| **battery dots, slid, one path a dot** | 46 to 83 | 17 |

An earlier run of the last design gave 19 to 64 for the field, 43 to 53 for the tree and 17 to 18 for the dots.
Its slowest figure was the first after loading, while the query list was being rebuilt for every answer that
came in; rows are now kept and changed one at a time.

**The wrong guesses.** I expected a canvas of our own to beat Leaflet's markers outright. At first it was no
faster for a new round and worse to drag, because Leaflet does not redraw during a drag: it slides what it
has. The console now does the same. I also batched marks into one path for each colour, which is the usual
advice; drawing them one at a time was no slower, and the batched even-odd fill made overlapping dots cancel.

**Why the grid, when canvas markers are nearly as fast.** Most of the variance lies between neighbours, so
6,000 dots look like noise and hide the storm. The grid's cost also stops growing with the number of sensors.
Its price is that it hides lone peaks, so flooded gauges are drawn on top, and each sensor's own dot appears
on zooming in.

**What looking at screenshots caught, and no test had.**

- With a base down, its half of the map looked as fresh as the other, since the model goes on predicting.
  Fading it made it look dry. It now fades into hatching, which no value can be mistaken for.
- A thousand healthy sensors were listed as silent, partly because busy relays skip rounds on purpose.
  Silence is now counted in a sensor's own turns.
- Fitting the chart to the ok rounds alone filled it with band when most were degraded. It now fits bands up
  to twice the median.

**Not done.** The field and the nodes travel as JSON for the whole site. That suits 6,000 sensors; 600,000
would need tiles, and the console has not been tried at that size.
