# relay-2: FIX orders that were sent with a retired key were entered at the new key's logon

Found by a model that tested clients and connectors. Requests that were stored but not submitted are rejected if the next logon has another key. That compared only the serial, which a rotation of the secret keeps.

**Fix.** The session's checkpoint also has the number of the key's secret. One that an earlier release wrote has none, and is still judged by its serial.

**Test.** `FixSessionTest.anyOtherLogonRejectsItForGood`, with "secret".
