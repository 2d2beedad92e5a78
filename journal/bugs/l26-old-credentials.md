# Row 26: old credentials stay valid

**Found by** an earlier audit. Each situation is **impossible to fix without a new feature**.

**Two liars after a growth from four to seven** (`TestKnownIssueTwoOfSevenAuthoritiesSignCredentials`, expected to fail). A ticket or an invitation
that two of the first four sign today has the same bytes as one that they signed before the growth, because they choose every date in it. A verifier
accepts both or neither. Rejecting them removes the saved records of every provider that has not yet replaced its ticket, and voids every unused invitation.
A fix needs a register of the credentials that existed at the growth. Headers have none for tickets, and invitations are signed offline. Until the
old ones expire, the network tolerates one liar, as it did before the growth.

**A replaced authority's key** counts as one of a ticket's f+1 signers for the same reason. It forges nothing without f further liars. `authority ban`
already ends its part in invitations (`TestInvitationOutlivesItsIssuerUnlessThatKeyIsBanned`).

**Endorsements** are signed offline by third parties and verified offline. A revocation needs a channel from the issuer to every seeker, and none exists.
