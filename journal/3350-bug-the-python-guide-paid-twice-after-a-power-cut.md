# 3350. Bug: the Python guide paid twice after a power cut

**Found by** an independent tester. The guide's first program printed a position, the machine lost power, and the next run paid the same debt at another.

**Cause.** With SQLite's defaults, a commit is the deletion of the rollback journal, and that is not synced. The journal came back, the saved order was rolled back, and the new one had another deadline.

**What failed.** `PRAGMA synchronous = EXTRA` alone, which passes the tester's script. A run that is killed between the deletion and its sync leaves a commit that the next run can read. That run's `INSERT OR IGNORE` changes nothing, so it syncs nothing, and pays. The new test showed it at the tenth kill.

**Fix.** The program sets `EXTRA`, and every run commits a change to the row before it pays. `paying.md` says what "durably" means.

**The same kind elsewhere.** The TypeScript and Rust programs never paid twice. But a kill between creating the order's file and writing it left an empty one, and every later run failed. They now write a draft, sync it, and link it to its name.

**Tests.** `tools/guides/crashes.py` kills a program before each of its writes and syncs in turn, runs it until it has paid, cuts the power of an ext4 image, and runs it again. `test_through_a_kill_and_a_power_cut` gives it the Python and TypeScript programs and both of the command line's, and `the_guides_first_program_pays_once_through_a_kill_and_a_power_cut` gives it Rust's.

**Cost.** One more sync in a run of a sample.
