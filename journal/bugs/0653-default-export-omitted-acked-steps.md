# The default export omitted acked steps

**Found by** an independent, model-labelled reading of [0271](../0271-the-averages-window.md), and reproduced: after 2.5M tokens, exports of different versions had the same bits.

**Cause.** The average moved only when the tokens completed one 1,024th of its window, because float32 can lose a smaller move.

**Fix.** Every round moves the average by at least its tokens' share. A smaller round that completes an interval still gets the whole interval's share, which covers what rounding
loses. With rounds below an interval, the time constant is therefore between half of the documented one and all of it. Each update states its weight, so old logs replay as before.

| Rejected | Reason |
|---|---|
| At least 1/1,024 in every round | Rounds of one step would shorten the window to 33,000 tokens, and a site would be forgotten before its absence shows. |
| Adding the pending share when the average is read | The checkpoint of a stored version would change with the release. |

**Tests.** The last two in `tests/engine/test_average.py`. `test_average_window_stops_growing` required that no move is small; it now checks the large moves as before, the size of each small one, and the time constant of all together.

**Cost.** None in time: the kernel already ran with a weight of 0.
