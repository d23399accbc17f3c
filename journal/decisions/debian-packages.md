# Debian packages that don't pull the files from under a process
<!-- topic: For operators -->

`dpkg` replaces a package's files in place, and services are then usually restarted. Neither suits us. Three controllers that an unattended upgrade restarts together stop all commits.
And a Java process that is left running may open a jar for the first time days later, when a newer package has removed it.

| option | why not |
|---|---|
| A package for each release, as kernels have | `apt` removes an old one whether or not it is running |
| One large jar, which stays open | The start-up caches, native libraries and the second archive all assume the folder |
| Hard links to the package's files | `/opt` may be another file system |

So the package's script copies each build to `/opt`, moves the link that the units already use, and deletes the older copies in which no process has a file open. The manual's paths hold for archive and package alike.
It costs a second copy of the program on disk. All three roles run the same jars, so `hitless` has them, and the other two packages have only a unit and settings. Java is recommended and not required, since Debian 12 has no Java 25.

`DebianPackagesIT` installs them into a root of its own, runs a lab from there, upgrades twice and purges. The lines that call `systemctl` or make caches don't run in such a root.
