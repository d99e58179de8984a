# A notice said "open" while the venue was halted

Found by a model that tested FIX. `resume --instrument` in a halted venue sent "ready to trade".

**Cause.** The notice gave the instrument's own state.

**Fix.** Under rules 6 it gives the stricter state. When the venue eases, each instrument that was last shown as stricter is announced again.

**Tests.** `SharedSettingsTest.aNoticeGivesTheStricterStateAndAnotherFollowsTheVenuesResume`.
