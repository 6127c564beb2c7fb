# Suggestions against a frequency list

The aim was 5 points above a frequency list of all training notes, for the right word among three after three letters. On MaintNorm that list has 87.4%, so the aim is 92.4%.
Only 92.2% of the held-out words occur in the training notes at all, and the model finds a tenth of the others. Three letters leave few known words, so context has little to add:
even an oracle that takes the better of the model's three and the list's three has 90.9%. **The aim is missed.** The model gains where fewer letters are typed, and so in keystrokes.

The model's errors include words that do not exist, such as `SENP` for `SENSOR`. The pool stores no text, so it has no lexicon, but a device has its own notes.
The table gives the right word among three, and as the first, for a mixture with a list of the notes (model and method as in [1801](1801-limits-of-the-word-search.md)).

| Weight of the list | 0 | 0.1 | 0.3 | 0.5 |
|---|---|---|---|---|
| A device with 300 notes | 87.3, 72.9 | 87.5, 73.0 | 87.4, 73.0 | 87.3, 69.6 |
| A device with all 9,431 | 87.3, 72.9 | 88.6, 73.4 | 89.2, 74.2 | 89.5, 74.8 |

The weight is 0.25. The plain list's first word is right for 68.6%.

Offline, counts after the previous word are added to the list, which counts as 2 occurrences. On a quarter of the held-out notes, that raises the keystrokes saved from 46.8% to 56.1% with all
notes, and from 30.5% to 32.6% with 300. Values from 0.5 to 8 differ by less than 0.1.

[2041](2041-the-ceiling-of-suggestions.md) revises the weights on a validation split, and corrects the bound above.
