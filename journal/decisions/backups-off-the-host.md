# Backups that leave the host
<!-- topic: For operators -->

A backup stayed on the disk that it was to replace. Nothing deleted old ones, checked a copy, or noticed that none was made.

| question | choice | rejected |
|---|---|---|
| How it travels | Ordinary reads of 4 MiB, from one controller | A stream. Tokens, budgets, the JSON form and the test of roles all assume single answers, and a piece can simply be asked for again |
| Its form | A ZIP archive without compression, which the JDK reads and which has checksums | A folder, whose half-made copy looks whole. Tar, which needs a library |
| Verifying | Unpack it, and run the very check of a restore | A digest from the controller, which shows only that the transfer was right |
| The schedule | A systemd timer on another host | A schedule in the controllers, which would need a place to write to and credentials for it |
| Its age | Each controller keeps the time of the last verified fetch in a file, and the alert takes the newest | A record in the ledger, which needs a format level. A lost file only makes the alert early |

A fetch that is killed leaves its copy behind, so each backup first deletes those that nobody has read for ten minutes.

All calls of a fetch must reach one controller, so it needs the controllers' own addresses, and not only a load balancer's. The first build didn't start: the API's JSON form knew neither bytes nor 64-bit numbers. Pieces are now counted, and bytes were added.

A ledger of 1,000 tenants (2.6 MB) took 2.2 s, most of it the command's start. `RestoreIT` restores a fetched file under traffic. The timer has not been run under systemd.
