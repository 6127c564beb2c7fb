# Limits of the word search

Each level is a round trip, so the search must stop early. The reference model was trained on MaintNorm through a pool (300,000 tokens, held-out accuracy 49.6%), and asked for three
words after three letters of the 9,044 held-out words that are longer. There were no drafts. The settings were chosen on these same words.

| Least probability | Extra rows a level | Advantage over the third word | Right word | Levels, mean and p90 | Rows |
|---|---|---|---|---|---|
| 0.01 | 3 | 1 | 86.5% | 2.93, 4 | 11.5 |
| 0.001 | 3 | 1 | 87.4% | 3.23, 5 | 13.5 |
| 0.0001 | 3 | 1 | 87.6% | 3.56, 6 | 15.8 |
| 0.00001 | 6 | 1 | 87.6% | | |
| 0.001 | 1 | 1 | 87.4% | 3.31, 5 | 13.0 |
| 0.001 | 3 (chosen) | 3 (chosen) | 87.3% | 3.03, 5 | 13.0 |
| 0.001 | 3 | 10 | 87.1% | 2.91, 4 | 12.7 |

The first guess, 0.01, was too coarse: a trained model gives its first word 99%, and the third word still matters.

The slowest tenth of the searches follow an unlikely third word for several tokens. So the least probability rises with a branch's distance from the prompt, which is its number of round trips.
These count each distinct text once:

| Least probability at distances 0, 1, 2 and more | Right word | Searches with 4 levels or more |
|---|---|---|
| 0.001 throughout | 87.3% | 20% |
| 0.001, 0.001, 0.03, 0.1 (chosen) | 87.0% | 11% |
| 0.001, 0.001, 0.1, 0.3 | 86.6% | 8% |

A temperature of 1.3 or 1.6 gave 88.0%, because four passes make the model overconfident. It lowered the first word from 72.9% to 72.3% and 72.0%, and the right value depends
on each job's passes, so it is not used.
