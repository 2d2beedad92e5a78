package authority

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
)

// tokenLifetime is the number of roster samples after which a token has expired. Tokens do not age
// while the directory is stopped, so the first hosts to return afterwards are not the only ones with tokens.
const tokenLifetime = 6

// tokenKey issues host tokens. It derives from the authority's secret, so tokens outlast a restart.
type tokenKey [32]byte

func deriveTokenKey(secret Secret, network record.NetworkID) tokenKey {
	return codec.ComputeDigest("cohortnet/host-token/1", secret.deriveSeed("host token"), network[:])
}

// identifyHost returns the bytes to which the token of claim's host is bound.
func identifyHost(l *ledger.Ledger, claim *ledger.Claim) []byte {
	if l.Parameters().AllowPrivateAddresses {
		return claim.Key[:]
	}
	return rules.GetHostPrefix(claim.Address).Addr().AsSlice()
}

func (k *tokenKey) computeMAC(host []byte, token *message.HostToken) [16]byte {
	mac := hmac.New(sha256.New, k[:])
	mac.Write(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(token.FirstSeenAt)), token.SampleNumber))
	mac.Write(host)
	return [16]byte(mac.Sum(nil))
}

// renewToken returns the token of host at the sample with sampleNumber. It keeps the first sight of previous if that is valid.
func (k *tokenKey) renewToken(host []byte, previous *message.HostToken, sampleNumber uint32, now time.Time) message.HostToken {
	token := message.HostToken{FirstSeenAt: now.UnixMilli(), SampleNumber: sampleNumber}
	if expected := k.computeMAC(host, previous); hmac.Equal(previous.MAC[:], expected[:]) && sampleNumber < previous.SampleNumber+tokenLifetime {
		// An authority that catches up must not shorten the token's life. A first sight in the future stems from a fast clock.
		token.FirstSeenAt, token.SampleNumber = min(token.FirstSeenAt, previous.FirstSeenAt), max(sampleNumber, previous.SampleNumber)
	}
	token.MAC = k.computeMAC(host, &token)
	return token
}
