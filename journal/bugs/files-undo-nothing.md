# A network file undoes nothing that its author didn't know of

**The problem.** An operator's month on a real cluster found that files open what they seem to close. The documented drain, `get --source | apply`,
undid a commit that landed between its halves, in 3 of 3 tries. An unchanged file lifted a block that had been added as JSON, and after any such
change the tenant had no file at all. A draining leaf refused even a deny. An outbound rule with `replies` opened every UDP port.

All that decides is in the `network` module, as functions of the text, the fabric and the tenant, so that a controller can call it too.

## Telling a file's rules from the others

| option | why not |
|---|---|
| Copy the source into every later version, with a flag | Up to 1 MiB more in the record of each small commit, and a new stored format |
| Compile the stored file again, and compare | Every change to the compiler would show as somebody's edit |
| Refuse every file after any change in JSON | Safe, but a provider's block would then stop all of its tenants' files and every drain |
| Keep every difference, and apply it again on top | It must be remembered across files, and a deleted rule means nothing once paths move |
| **Keep drops above the compiler's priorities, and refuse for any other difference from the last file's version** | Chosen. It stores nothing. The history says which versions have a source, and is read only if the latest has none |

A kept block is on one switch, so keeping it is not enough: a drain would route around a block on a spine. That is refused. The test is coarse, and also
refuses a file that only adds a path beside such a block. At first a host that moved away from a block was refused too. Then a drop on a draining leaf kept
its hosts there, so the block now follows the host, narrowed to its address.

The commit names the version that was checked as its `baseVersion`, which makes the check atomic. It costs `apply` one more read of the policy, and a
commit's path nothing. Two applies at the same moment no longer both succeed.

A second reader found three faults in the first version. The last version with a source was taken for the tenant's file, though a rollback had undone
it, or its source was only a ticket number. A rollback's record now names its target, in a field that earlier releases store unread, and a source counts only
if it reads as that tenant's network. And a block that followed a gateway also stopped the endpoints inside the gateway's prefix, so that move is refused.

## The pipe

Something has to travel through the pipe, so `get --source` adds a comment. A version number there would refuse the second edit of a saved copy, and any
drain after a block. So it has a digest of the file that was current, and a random number for the copy: a copy may follow its own earlier edits, and no
other file. Refusing any text that equals a superseded file needs no comment, but refuses a revert from version control, and misses a `sed` in the pipe.

## Draining

Allowing only drops was not enough. A deny in a file can compile to rules that forward, and moving one host off a leaf needs new rules on that leaf and
towards it. Now no tenant may *begin* to use what drains, and one that does use it may go on. A changed file for which there is no way round stays on its
old paths, with a warning. An unchanged one still fails, since its only purpose is to move. `rollback` compiles the old file again. Letting it ignore
drains, as an automatic rollback does, was shorter, but a link is often drained because it is cut.

## Replies

`replies: true` is refused where an `allow` covers UDP, and `stateless` asks for what it did. Other protocols have the same hole, but files that have
them must go on applying, so they get a warning.

An upload through a gateway with a smaller MTU hung, since `replies` dropped "fragmentation needed". It now lets ICMP type 3, code 4 pass both ways between
the two, unless an earlier rule denies ICMP or all else between them. Only the gateway's direction would have been one rule less, but a host with one address
may route too. Below format level 6 no rule can name a type, and all of ICMP is too much, so there the file gets a warning and no rule.

## Files as they are saved

The examples were written again in 162 ways, as editors and exports do, and given to the commands and the API. None was misread. Two refusals named the
wrong cause, and are mended: a no-break space, and a comment at the top of a JSON file. JSON with a trailing comma or a comment is still refused, with its
line. The YAML library's own merging of `<<` is not used: ours is ten lines, keeps the check for a key that is given twice, and ends on a cycle.

## Tests that changed

`ValidationTest`, `LargeChangeTest` and `SwitchTroubleIT` used a drop as their example of what a draining switch refuses, and now use a forwarding rule or an attachment. Two
comparisons of `get --source` now also expect its comment. The known-bug test of K8 asserts the refusal. The test of the warning at format level 4 now tests
the one at level 5.
