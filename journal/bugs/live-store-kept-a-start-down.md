# A full disk kept a controller down, though its start would have made room

**Found by** a model reading the ledger's start.

**How it showed.** A member that was refused for want of room still had its last `live-N`, which every start deletes. No real disk was filled.

**The cause.** Room was checked before that deletion.

**The fix.** It is checked afterwards.

**The test.** `BadDiskTest.theLastLiveStoreMakesRoomFirst`.
