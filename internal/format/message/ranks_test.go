package message

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// buildSampleResponse returns a response with 52 records, from shardCount shards of 2,000.
func buildSampleResponse(t testing.TB, shardCount int, isCompact bool) *FetchRanksResponse {
	const recordCount, sampleCount = 2000, 52
	random, delta, parameters := rand.New(rand.NewPCG(1, 0)), snapshot.ShardDelta{}, epoch.DefaultParameters()
	for index := range recordCount {
		issuedAt := 1_800_000_000_000 + random.Int64N(150_000)
		assembled, err := record.Assemble(record.PublicKey(binary.BigEndian.AppendUint32(make([]byte, 28), uint32(index))), record.Content{
			IssuedAt: issuedAt, ExpiresAt: issuedAt + 300_000, ChangedAt: issuedAt - random.Int64N(1e7), Capacity: random.Uint64N(100),
			Addresses: []string{fmt.Sprintf("/ip4/203.0.%d.%d/udp/%d/quic-v1", index/256, index%256, 30_000+index)},
		}, [ed25519.SignatureSize]byte{})
		if err != nil {
			t.Fatal(err)
		}
		delta.Puts = append(delta.Puts, snapshot.Put{Registration: snapshot.Registration{Record: assembled.Bytes()}, IsLive: true})
	}
	shard, _ := snapshot.Shard{}.ApplyDelta(&parameters, delta)
	response := &FetchRanksResponse{IsCompact: isCompact}
	for range shardCount {
		var ranks []uint32
		for _, rank := range slices.Sorted(slices.Values(random.Perm(recordCount)[:sampleCount/shardCount])) {
			ranks = append(ranks, uint32(rank))
		}
		proof, err := shard.ProveRanks(ranks)
		if err != nil {
			t.Fatal(err)
		}
		response.Proofs = append(response.Proofs, proof)
	}
	return response
}

func requireRoundTrip[Message any](t *testing.T, message *Message) {
	t.Helper()
	decoded := new(Message)
	if err := codec.Decode(codec.Encode(message), decoded); err != nil || !reflect.DeepEqual(decoded, message) {
		t.Errorf("decoded=%+v, err=%v, expected %+v", decoded, err, message)
	}
}

func TestReadMessagesOfVersion4SurviveTheWire(t *testing.T) {
	treeRoot, response := merkle.Hash{9}, buildSampleResponse(t, 13, true)
	response.Leaves = []byte{1, 2}
	requireRoundTrip(t, response)
	requireRoundTrip(t, &FetchRanksRequest{IsCompact: true, TreeRoot: treeRoot, Shards: []ShardRanks{{Prefix: 256, Ranks: []uint32{0, 70_000}}, {Prefix: 511, Ranks: []uint32{5}}}})
	requireRoundTrip(t, &FetchRanksRequest{IsCompact: true, Shards: []ShardRanks{{Prefix: 1, Root: treeRoot, Ranks: []uint32{7, 3}}}, Proof: &snapshot.IndexProof{}, Padding: []byte{0}})
	requireRoundTrip(t, &FetchTagRequest{Tag: []byte("gpu"), TreeRoot: treeRoot, Shards: []TaggedShard{{Prefix: 4}, {Prefix: 300}}})
	requireRoundTrip(t, &FetchTagResponse{Proofs: []snapshot.TagProof{{Path: []byte{0}}}, Leaves: []byte{1}})
	requireRoundTrip(t, &FetchKeyRequest{Position: merkle.Key{1}, TreeRoot: treeRoot})
	requireRoundTrip(t, &FetchKeyResponse{KeyProof: snapshot.KeyProof{Path: []byte{0}}, Leaves: []byte{1}})
}

func TestCompactMessagesBoundTheirRanks(t *testing.T) {
	response := buildSampleResponse(t, 1, true)
	response.Proofs = slices.Repeat(response.Proofs, 3)
	if err := codec.Decode(codec.Encode(response), &FetchRanksResponse{}); err == nil {
		t.Error("more than MaxRankCount records were decoded")
	}
	for _, shards := range [][]ShardRanks{make([]ShardRanks, MaxRankCount+1), {{Ranks: make([]uint32, MaxRankCount)}, {Ranks: []uint32{0}}}} {
		if err := codec.Decode(codec.Encode(&FetchRanksRequest{IsCompact: true, Shards: shards}), &FetchRanksRequest{}); err == nil {
			t.Errorf("shardCount=%d: more than MaxRankCount ranks were decoded", len(shards))
		}
	}
}

func TestCompactResponseTakesFewAllocations(t *testing.T) {
	encoded, _ := buildSampleResponse(t, 52, true).MarshalCBOR()
	var decoded FetchRanksResponse
	if count := testing.AllocsPerRun(5, func() { _, _ = decoded.UnmarshalCBOR(encoded), decoded.Proofs[51] }); count > 5 {
		t.Errorf("decoding takes allocationCount=%.0f", count)
	}
	if count := testing.AllocsPerRun(5, func() { _, _ = decoded.MarshalCBOR() }); count > 3 {
		t.Errorf("encoding takes allocationCount=%.0f", count)
	}
}

func FuzzCompactRanksResponse(f *testing.F) {
	response := buildSampleResponse(f, 52, true)
	response.Proofs = response.Proofs[:2]
	f.Add(codec.Encode(response))
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded FetchRanksResponse
		if codec.Decode(data, &decoded) != nil || !decoded.IsCompact {
			return
		}
		requireRoundTrip(t, &decoded)
		for _, proof := range decoded.Proofs {
			_, _, _ = proof.ComputeRoot(make([]uint32, len(proof.Records))) // It must not panic.
		}
	})
}

func BenchmarkRanksResponse(b *testing.B) {
	for _, shardCount := range []int{1, 13, 52} {
		for _, isCompact := range []bool{false, true} {
			b.Run(fmt.Sprintf("shardCount=%d/isCompact=%t", shardCount, isCompact), func(b *testing.B) {
				response, length := buildSampleResponse(b, shardCount, isCompact), 0
				b.ReportAllocs()
				for b.Loop() {
					encoded := codec.Encode(response)
					if length = len(encoded); codec.Decode(encoded, &FetchRanksResponse{}) != nil {
						b.Fatal("the response does not decode")
					}
				}
				b.ReportMetric(float64(length), "bytes")
			})
		}
	}
}
