package authority

// DeriveConsensusKey lets a test connect as an authority.
var DeriveConsensusKey = Secret.deriveConsensusKey
