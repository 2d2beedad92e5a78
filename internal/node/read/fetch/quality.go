package fetch

import "example.com/cohortnet/internal/format/snapshot"

// CompareProofs is snapshot.IndexProof.CompareQuality with the network's default lease.
func (c *Client) CompareProofs(proof, other *snapshot.IndexProof, now int64) int {
	return proof.CompareQuality(other, now, c.config.Genesis.Parameters.DefaultLease)
}
