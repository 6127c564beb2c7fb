# The manual of 0.4.0, and the checks of the release

## The manual

**Problem.** `docs/*.md` had 39,900 words by `wc -w`, and the changelog's entry 2,300. Most pages had grown by one sentence for each fixed bug, and some figures were of 0.3.0's arithmetic.

| Option | Verdict |
|---|---|
| State each rule once, and drop the cases that follow from it, or that an error message explains | Chosen. With the next two, it removed about 8,700 words. |
| Leave internal constants, such as the rounds until a demotion, to the source and the journal | Chosen. Limits that a user can reach stay. |
| Drop figures of older releases | Chosen for a device's times with int8 passes, and for recovery times with the tests' tiny model. Only the fronts' gains still rest on an older back, and say so. |
| Move the protocol or the list of settings out of `docs/` | Rejected. The count would fall, but nobody would read less. |
| Put guides and reference pages into two directories | Rejected. It breaks every outside link, and the README's two tables separate them. The notes' formats did leave the device's guide. |

## The checks

All are model-labelled. Unless stated, each ran once, with the reference model on 3 cores.

| Check | Result |
|---|---|
| `make demo` and the README's "Your own notes" in a fresh clone | Passed. A demo on all cores showed [2101](bugs/2101-evaluation-was-slow-beside-other-processes.md). |
| `make test` in that clone, limited to six test files and directories that need etcd, Node, Java and QEMU | It installed the programs, and 38 tests passed with none skipped. |
| Three servers under `fleet`, from a wheel and from a git URL, with only the `server` extra; a device with the base install | Passed, with `verify`. pip 23 needs a host in a file URL, as in `git+file://localhost/`. |
| The wheel again, at `0aaa46e3`, while other work saturated those cores | `verify` passed in both of two runs. At 8 and 30 steps/s, 93% and 12% were on time in the first, and all in the second. The first wheel's run, beside tests, had 4% and 12%, and the git URL's run all. |
| A pool of 0.3.1 with a pin; its backup; one of its devices on the old code, and one on the new | All continued. The new code rebuilt the old device's front with the same digest. |
| A finished demo of 200 steps of each of the four releases, continued to 400 | All five promises passed. |
| The shell and Python examples of the operations, device, completions, export and operator API pages, on that upgraded pool | Passed. The commands that need SSH and systemd did not run; tests run those of the recovery and the rotation. |
| Every option, public method, status field and setting of 0.3.1, against today's | One option, three settings and three methods are gone or changed. The changelog lacked `read_available_steps`. |

## Unused and repeated code

**Problem.** `replication/` has over 15,000 lines against a target of 12,600 ([1822](1822-the-size-of-replication.md)). **The target is missed.**

**Wrong guess:** that a search by name had missed methods whose name another class uses too. Resolving every attribute access with mypy's types found no unused method in the package.
The fields that nothing reads by name are matched by position, or are part of a hash. Its matches of four or more identical lines are imports and signatures.
Elsewhere, five commands repeated their arguments, and one function served only tests.
