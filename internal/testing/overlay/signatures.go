package overlay

// ReplaceSignatures returns the edits that make BLS and Ed25519 about as cheap as a hash. A signature
// still verifies only for its key and its message, but anyone can compute it. The simulation's liars do not.
func ReplaceSignatures() []Edit {
	const (
		certificatePackage = "internal/format/certificate"
		recordPackage      = "internal/format/record"
		hashKeyAndMessage  = "digest := import0.Sum256(append(append(make([]byte, 0, 512), publicKey...), message...));"
	)
	return []Edit{
		ReplaceText(certificatePackage, `"`+modulePath+"/"+certificatePackage+`/blstcurve"`, `blstcurve "`+modulePath+`/internal/testing/overlay/insecurecurve"`),
		PrependStatements("crypto/ed25519", "Sign", "publicKey := privateKey[32:];"+hashKeyAndMessage+"return append(digest[:], digest[:]...)", "crypto/sha256"),
		PrependStatements(recordPackage, "PublicKey.VerifySignature",
			"publicKey := k[:];"+hashKeyAndMessage+"return len(signature) == 64 && [32]byte(signature) == digest && [32]byte(signature[32:]) == digest", "crypto/sha256"),
		// Only an invalid signature reaches the real batch, which rejects it.
		PrependStatements(recordPackage, "Batch.Add", "if key.VerifySignature(message, signature) { return }"),
	}
}
