# Two-phase versioned updates
<!-- topic: The protocol -->

## The problem

One policy change can touch 500 switches, and they can't all change at the same instant. In between,
a packet may meet the old rules at one hop and the new ones at the next, and so be handled in a way
that neither policy allows. Experiments on Open vSwitch 3.1, made before any of this code, showed that
it is common: 300 in-place flips at 4,000 packets/s lost 1,007 packets, and mixed 972 when the path
stayed put. OVN leaked packets that both policies deny in 4 of 8 flips, with no fault at all.

Two more facts shape the answer. Tables are 85% full. And of 2,400 switches some are always down: with
ten down, 90% of 500-switch commits would meet one.

## Options

| option | for | against |
|---|---|---|
| Write in place | One round trip, no extra room | The figures above. It lives on as a test, which the checker must catch |
| Ordered updates without tags (Dionysus, CCG, ez-Segway), or in rounds (Katta) | Little extra room | They give up one version per packet, or a clean refusal. Not built |
| A full copy of the tenant per version (Reitblatt et al.) | Simplest | 80 to 100% extra rules in an early reproduction. One rule more for a large tenant wouldn't fit |
| Changed rules doubled, and a row per version on every switch of the tenant | One ledger write; passed a model check | Any one dead switch blocks every tenant that crosses it |
| **Changed rules doubled, and a slice's newest row serves all later versions** | A commit costs what it changes | Two ledger writes, leftovers to track, and a floor against stale packets |

## The choice

The last. Edges stamp packets with a version. A commit is recorded (begin), installed beside the old
rules (prepare), decided in the ledger (commit), stamped (flip), and the old rules go (collect). The
rules that make this safe are listed in [ARCHITECTURE.md](../../ARCHITECTURE.md#the-twelve-rules).

## What changed on the way from plan to code

- **Bits per generation, not per commit.** The plan was that a rule born in a commit matches that
  commit's bit set, and a dying one matches it clear. That can only say "from here to there", so a rule
  that is deleted and put back while a silent edge pins an old version would need two entries. Now each
  distinct slice has a bit, and a rule matches "the bits of the generations that lack me are clear".
  Any set of versions costs one entry, so the room needed is simply the size of a union.
- **An empty slice has no row.** With a row for every live version, a tenant's first rules on a switch
  would be written once with bits and once more, at collection, without. With no row an old packet is
  dropped, which is what its policy says, and new slices are written once.
- **Attachments are entries of the slice.** Kept apart, a host's address would change for old and new
  packets at once, which is a mix, and a removed attachment would lose the packets still on their way to it.
- **Older versions are not stored.** Only the committed slices are; a controller that starts rebuilds
  the older live ones by undoing the history. Storing them would need either tombstones, or a list of
  thousands of names in every record of a busy tenant.
