# Commits wait while Open vSwitch restarts under them
<!-- topic: Agents and switches -->

## The problem

During `hitless-restart-ovs` the kernel forwards only by its cached flows, and each of those serves one stamp. A commit that left the switch alone did not wait for it, so the other edges flipped, and the switch dropped all of that tenant's packets until the restart ended.
The manual told operators to hold commits back.

## The options

All are reasoned.

| option | verdict |
|---|---|
| Take the stamp out of the cache's keys meanwhile | A packet could then meet two versions |
| Let every commit wait for each silent switch that its tenant crosses | Every dead agent would hold up commits that don't need it |
| Have the command call the operators' API | A switch has no token for that |
| **The agent announces the restart** | Chosen |

## The choice

The command sets the bridge's `external_ids:hitless-restart`, waits two seconds, and removes the key at its end. The agent passes that on in its report of the links, which controllers of 0.6.0 ignore, so no format level is needed.
Each controller keeps the word after the stream has ended (`AnnouncedRestarts`). A commit whose result has rules on the switch doesn't begin, and one that has begun is not committed. It waits, or is refused with the reason.
If the switch has no tenant's rules and some route can't go around it, that holds for every tenant that uses the underlay.

The key names the second at which it ends, and a controller gives up after two minutes too. So a command that is killed, or a switch that never returns, holds nobody up for longer. A tenant can always be moved off the switch.

`WrongLinkTest` has the controller's half, `OpenVswitchCableTest` the agent's, and `audit.kernel` sees the key come and go. No test loses a packet without the fix, since the guest's switches share one daemon.

## What is left

- The command doesn't wait for the controllers' word. A flip that comes more than two seconds after its commit record can still fall into the restart, and a controller that starts during the restart has not heard of it.
- A switch that has tenants' rules and also lies on other tenants' routes, as in a ring, holds up only the former.
