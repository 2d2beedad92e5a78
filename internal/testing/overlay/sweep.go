package overlay

// ListSweepEdits returns the edits that make the simulation cheaper without changing what seats decide.
func ListSweepEdits() []Edit {
	// A shorter message is a vote, which has one recipient. The simulation sends no malformed CBOR.
	shareDecoding := PrependStatements("internal/format/codec", "Decode", `
		if len(data) > 128 && import0.TypeOf(target).Elem().Name() == "SeatMessage" {
			return import1.Decode(data, target, func() error { return decoder.Unmarshal(data, target) })
		}`, "reflect", modulePath+"/internal/testing/overlay/decodecache")
	return append(replaceSignatures(), shareDecoding)
}

// replaceSignatures returns the edits that make BLS and Ed25519 about as cheap as a hash. A signature
// still verifies only for its key and its message, but anyone can compute it. The simulation's liars do not.
func replaceSignatures() []Edit {
	const (
		certificatePackage = "internal/format/certificate"
		recordPackage      = "internal/format/record"
		hashKeyAndMessage  = "digest := import0.Sum256(append(append(make([]byte, 0, 512), publicKey...), message...));"
	)
	return []Edit{
		ReplaceText(certificatePackage, `"`+modulePath+"/"+certificatePackage+`/blstcurve"`, `blstcurve "`+modulePath+`/internal/testing/overlay/insecurecurve"`),
		PrependStatements("crypto/ed25519", "Sign", "publicKey := privateKey[32:];"+hashKeyAndMessage+"return append(digest[:], digest[:]...)", "crypto/sha256"),
		PrependStatements(recordPackage, "SignMessage", "return import0.Sign(privateKey, message)", "crypto/ed25519"),
		PrependStatements(recordPackage, "PublicKey.VerifySignature",
			"publicKey := k[:];"+hashKeyAndMessage+"return len(signature) == 64 && [32]byte(signature) == digest && [32]byte(signature[32:]) == digest", "crypto/sha256"),
		PrependStatements("internal/format/message", "Envelope.computeDigest", `
			digest := import0.Sum256(e.Body)
			digest[0], digest[1], digest[2] = byte(e.Cohort.Generation), byte(e.Cohort.Index), byte(e.Sender)
			return digest`, "crypto/sha256"),
		PrependStatements(recordPackage, "Batch.AddRecord", "b.IsCofactorless = false"),
		// Only an invalid signature reaches the real batch, which rejects it.
		PrependStatements(recordPackage, "Batch.Add", "if key.VerifySignature(message, signature) { return }"),
	}
}
