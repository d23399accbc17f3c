# The manual is short, and the runs are in the journal
<!-- topic: For operators -->

## The problem

`docs/` had 91,000 words, and the README 3,300, of which two thirds were known issues. Five pages were diaries of runs and held 45,000 words.
Every fix had added a sentence to the page nearest to it, so `install.md` listed 28 differences between two format levels, and a newcomer met
"room", "hold" and "claim" in several meanings each. The README praised "real Linux hosts", and never said that an unmodified host can't ping.
The README and the journal's index were also the files that changed most often, in 129 and 124 commits since `9aeba45`.

## The options

| option | words in `docs/` | verdict |
|---|---|---|
| Move the five diaries, and leave the rest | 46,000 | Too long, and still written fix by fix |
| Also rewrite each page by what its reader must do or expect | 23,500 | Chosen |
| Also sort the pages into folders by reader | The same | Not done. The alert rules and the systemd units that operators have installed name `docs/runbook.md` and `docs/install.md`. The README's table sorts the pages instead |

## What went where

- Runs, their verdicts, changed tests, the list of promises with their checks, and the figures of earlier builds are in `journal/runs/`.
  `docs/results.md` keeps one table of the last release.
- The table of planted bugs and the table of the simulation's checks went. Both repeated files that say the same, and both were out of date: the first
  listed 84 of the 90 bugs.
- Six pages became sections of others. One table now has all the conditions of a switch, which were spread over five pages.
- The differences between format levels 4 and 5 became five upgrade steps in the changelog.
- Entries among the known issues that no program can mend, such as a majority of lost disks, went to `docs/fault-model.md`. Several of the rest had been
  called impossible to fix on the assumption that no commit may be refused. The fault model's order of aims drops that assumption.

## What it costs

Corner cases of a sentence each are gone from the manual, such as how long an agent bears a late controller. Their journal entries and the code still have them.
Links from older entries to sections that no longer exist now lead to the top of the page that replaced them.
