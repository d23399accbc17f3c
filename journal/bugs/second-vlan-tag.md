# A host's second VLAN tag took its packets to another tenant (3-T1)

**Found by** a model testing switches and their set-up.

**How it showed.** With `other_config:vlan-limit=0`, frames with two tags were delivered to an untagged attachment with the inner one, which was another tenant's on that port.

**The cause.** Table 1 relied on such a frame not reading as IP, which holds only with the default limit of 1.

**The fix.** From level 7 a fixture in table 2 drops what still has a tag. On the user-space datapath the setting is also a flaw of the bridge, at any level: a new bridge is refused, and on a served one the agent removes it and raises an alarm.

**What failed.** The fixture alone, in user space. The flow that is cached for a frame with one tag ignores a second, and no entry can put a tag that a frame lacks into the key.

**The test.** `EdgeAdmissionTest.aFrameWithTwoTagsIsDroppedWhateverTheSwitchsLimit`.

**The cost.** One entry. A daemon whose served bridge is in user space can't match inner tags on its other bridges.
