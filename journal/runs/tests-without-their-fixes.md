# The tests of the agent's fixes for 0.6.0, without those fixes

A model took each fix out, and ran its tests. Every one below then failed, and none had to be changed. Several fixes were out at once, and the agent's tests waited for 25 s and not two minutes.

| bug | taken out | the test that failed |
|---|---|---|
| K33 | The controllers' word to empty a switch | `RemovedSwitchTest.itsAgentIsToldToEmptyItOnceItIsHeardEvenWithAnEmptyDisk` |
| K33 | Its exceptions for a hold, another cluster and hardware that has returned | `norUntilAHoldHasEnded`, `butNotIfItsTablesHaveBecomeAnotherClusters`, `norIfItHasReturnedAndIsThenReplaced` |
| K33 | The agent's emptying, and then its check of the mark | `RefillTest.norDoesOneThatWasNeverOffEvenUnderTheNextAgent`, `soDoesOneThatHearsOfItsRemovalAfterItWasAddedAgain` |
| 3-E1 | The script's mark, and the agent's use of it | `RestartScriptTest.aCarrierThatWasLostWhileNoDaemonRanIsMarkedForTheAgent`, `OpenVswitchCableTest.aLinkThatLostItsCarrierDuringARestartIsClosedUntilItAnswers` |
| 3-J7 | `bfd:turned-by-hitless` | `AdoptionIT.noStepThatGoesWrongOrIsUndoneCutsATenantOff` |
| 3-T15 | The bridge's note of its agent, and going on when that can't be written | `OpenVswitchTest.anAgentThatWasCutOffPutsNothingBackAfterASuccessorWithAnotherFolder`, `MasterNoteTest` |
| 3-T59 | The proof during the takeover, and then its check of the far port | `CarrierCountsTest.oneThatAnswersDuringTheTakeoverIsNeverClosed`, `anotherPortsAnswerDuringTheTakeoverProvesNothing` |
| 3-T67 | The wait for a first stream | `ConnectWaitTest.anAgentThatIsTurnedAwayWaitsForItsFirstStream` |
| | Looking again for a dead predecessor | `AgentServerTest.norDoesOneWhosePredecessorDiesWhileItWaits` |
| 3-T76 | The judging of a mirror's port, and the mark of a link with an address of its own | `OpenVswitchTest.aMirrorIsRemovedOnceItsPortIsATenantsAndOneToAFreePortStays`, and the test after it |
| 3-T76 | The removal of a former link's BFD key | `aFormerLinkThatNeverRanBfdNoLongerPassesForOne` |
| 3-T77 | The undo's check for leaks | `AdoptionIT.noStepThatGoesWrongOrIsUndoneCutsATenantOff` |
| 3-T81 | The agent's word that a link answers without BFD | `CablingChecksTest.aLinkThatAnswersThoughBfdHearsNothingIsToldApartFromACutOne` |
