# The Android client's tokenizer

**Problem.** Labels must be the tokens of the `tokenizers` package. Its Rust core has no C interface, and its Java bindings are on Maven Central, which
was not available, so they could not have been tested.

**Decision.** The library implements the components that the supported families use, and refuses any other by name. It refuses regular expressions
whose syntax may differ between Oniguruma, a JVM and ICU too.

**What multilingual text missed.** 20,000 mixed texts gave equal tokens at once. A sweep over all code points did not:

| Tokenizer | Code points with other tokens on OpenJDK 17 | With the tables of `UnicodeVersions.java` |
|---|---|---|
| Pythia | 9,952 | 0 |
| SmolLM2 | 9,930 | 0 |
| GPT-2 | 9,917 | 0 |

**Cause.** `tokenizers` 0.23 classifies letters and numbers by Unicode 16, the digits of its `Digits` stage by 17, and normalizes by 9. OpenJDK 17 has
Unicode 13, and Android 10 has 11.

**Fix.** A pattern runs on a copy of the text in which an old letter or number replaces each new one. Normalization skips the newer combining
characters. Adding the ranges to the pattern instead was not tried: a JVM tests them one by one.

**The tables.** The letters and numbers are those that the package's `Split` matches and OpenJDK 11 (Unicode 10) does not. The combining characters are
those that take part in normalization in Node.js 20 (Unicode 17), and that Perl's `\p{In=9.0}` excludes.

**ICU.** Android's regular expressions are ICU's. ICU 72 compiled the library's 20 literal patterns, and split 5,000 texts as the package does, with the translated
patterns of GPT-2 and Llama 3. That was checked once.

**Left.** A runtime with Unicode 17 classifies that version's new letters differently from the package. So would a later package with this library.
Either changes only where such a word is split, and the tokens still decode to the same text.
