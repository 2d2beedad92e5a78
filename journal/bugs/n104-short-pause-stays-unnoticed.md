# N104: a short pause of a seeker's virtual machine stayed unnoticed for an hour

Found by a developer from reading, and shown in virtual time only. A seeker that was 1.9 s behind stayed so, which returns expired leases.

**Cause.** Only a certificate over 2 s ahead started a measurement, and seekers do not check in.

**Fix.** One that is over 250 ms ahead makes the node ask the authorities in the background. **Cost.** At most one request to each authority every 30 s.

**Remains.** Lookups do not wait for that measurement, and without authorities it fails: honest members can be 2 s ahead, so their certificate proves nothing.

**Test.** `TestCertificateStartsAMeasurementAfterAShortPause` fails without the fix.
