# The ceiling of suggestions

**Problem.** The aim is the right word among three after three letters, 5 points above a frequency list of all training notes. [1802](1802-suggestions-and-the-frequency-list.md) measured
-0.4, or +1.8 on a device with those notes, and had tuned on the held-out words.

**Method.** A random fifth of MaintNorm's training notes became the validation set, less those that repeat one of the others: 1,850 notes. The reference model was trained on the other 7,545 by `splittune demo`, for 243,000 tokens.
Every choice below used only that split, where the list has 86.3%, so the aim is 91.3%. The held-out notes were then scored once, with a new model of all training notes. The search's limits are still those that
[1801](1801-limits-of-the-word-search.md) chose on the held-out words; they cost 0.3 points there.

## The misses

| Percent of the validation words | The list's misses | The model's (temperature 1.5) | Examples |
|---|---|---|---|
| In the training notes | 4.4 | 4.8 | `WINDOWS` after `WIN`, `chain` after `cha`: more than three are plausible |
| There only in another case | 2.8 | 2.3 | `POINTS`, `Hammer` |
| New, with a digit | 1.8 | 1.7 | `rv6535`, `24/12/0011`: the corpus replaced identifiers with random ones |
| Other new words | 4.7 | 4.3 | `crankcase`, `noisy`, and typing errors such as `ECHAUST` |

**Wrong guess.** 1802 took 92.2%, the share of known words, for a bound. It counted a word in another case as unknown, and those are the only large group that is cheap to win.

## The ceiling

`experiments/completions/ranking_ceiling.py` takes the best words of each source, and trains a small network to rank their union, with two-fold cross-validation on the validation words.

| Sources | Ranked | The word is in the union |
|---|---|---|
| The model's ten, from a wider search | 86.7 | 89.5 |
| With the tokenizer's words in any case | 87.4 | 91.2 |
| With searches of the text in lower and in upper case, at three times the cost | 88.4 | 92.7 |
| With those searches, a temperature of 1.5, the untuned model, and the source tokenizer's 50,000 tokens as a lexicon | 88.6 | 94.5 |
| Lists of all notes, with and without case and previous word | 89.8 | 93.1 |
| The model and those lists | 90.3 | 94.1 |
| **Everything** | **90.5** | 95.6 |

**The aim is out of reach with these sources:** the best ranking of all of them is 4.2 points above the list, and 2.3 without any stored word. Further sources find more of the words, but three letters and a
note of five words do not tell which of them is meant. A pool stores no text, and hashes of words would be as good as the words, so only a device can have a list.

## Decision

A device's list also offers its words that differ in case, converted to the typed one, and looks up the previous word in any case. The table has the right word among three, and as the first.

| Weight of another case | Weight of the list | All 7,545 notes | 300 notes | 300 notes, offline |
|---|---|---|---|---|
| 0 | 0.25 (before, with the new look-up) | 88.5, 73.9 | 86.8, 73.3 | 58.0, 49.1 |
| 0.1 | 0.25 | 89.4, 74.3 | 87.1, 73.3 | 67.5, 55.5 |
| 0.3 | 0.25 | 89.6, 74.3 | 87.0, 73.3 | 67.3, 55.5 |
| 1 | 0.25 | 89.6, 74.4 | 87.1, 73.4 | 67.4, 55.6 |
| 0.3 | **0.33** | 89.9, 74.9 | 87.1, 73.4 | |
| 0.3 | 0.5 | 90.1, 75.8 | 86.8, 71.3 | |

The weights are a quarter, which keeps the counts integers in both clients, and a third. That is within half a point of the ranker. A weight that grows with the list's count gained nothing.

Rejected: the tokenizer's words on the server add 0.4 to 0.6 points to the model alone and nothing with all notes, and a candidate's probability would no longer be the model's. A temperature of 1.5 adds 0.25.

**Held-out result:** the model has 87.3%, and 90.4% with all notes, against the list's 87.4%. That is 3.0 points, so **the aim is missed**. With all notes, the list supplies most of this gain; the model's is in the keystrokes.
