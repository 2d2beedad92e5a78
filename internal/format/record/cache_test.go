package record

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestSignatureCacheAcceptsOnlyIdenticalRecordsInScope(t *testing.T) {
	genuine, err := Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Content{ExpiresAt: 1})
	if err != nil {
		t.Fatal(err)
	}
	var cache SignatureCache
	if _, err := cache.VerifyAll(NetworkID{}, TopicID{}, []Record{genuine}); err != nil || !cache.containsDigest(genuine.ComputeDigest()) {
		t.Fatalf("err=%v, expected a cached record", err)
	}
	if _, err := cache.VerifyAll(NetworkID{}, TopicID{1}, []Record{genuine}); !errors.Is(err, ErrWrongScope) {
		t.Errorf("err=%v, expected %v", err, ErrWrongScope)
	}
	for _, offset := range []int{capacityOffset, capacityOffset, len(genuine.data) - 2} {
		forged := Record{bytes.Clone(genuine.data)}
		forged.data[offset]++
		if _, err := cache.VerifyAll(NetworkID{}, TopicID{}, []Record{genuine, forged}); !errors.Is(err, ErrInvalidSignature) {
			t.Errorf("offset=%d: err=%v, expected %v", offset, err, ErrInvalidSignature)
		}
	}
	for index := range 3 * cacheGenerationLength {
		cache.addDigests([][sha256.Size]byte{{byte(index), byte(index >> 8)}})
	}
	if entryCount := len(cache.current) + len(cache.previous); entryCount > 2*cacheGenerationLength {
		t.Errorf("entryCount=%d, limit is %d", entryCount, 2*cacheGenerationLength)
	}
}

func TestSignatureCacheForgetsOldRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache SignatureCache
		for index := range byte(10) {
			cache.addDigests([][sha256.Size]byte{{index}})
			time.Sleep(cacheRetention)
		}
		if entryCount := len(cache.current) + len(cache.previous); entryCount != 2 {
			t.Errorf("entryCount=%d, expected 2", entryCount)
		}
	})
}

func TestVerifyAllChecksEveryBatchOfALargeSet(t *testing.T) {
	genuine, err := Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Content{ExpiresAt: 1})
	if err != nil {
		t.Fatal(err)
	}
	forged := Record{bytes.Clone(genuine.data)}
	forged.data[capacityOffset]++
	records := slices.Repeat([]Record{genuine}, 2*maxBatchLength+1)
	if verified, err := VerifyAll(NetworkID{}, TopicID{}, records); err != nil || len(verified) != len(records) {
		t.Fatalf("verifiedCount=%d, err=%v, expected %d", len(verified), err, len(records))
	}
	for _, index := range []int{0, maxBatchLength - 1, maxBatchLength, len(records) - 1} {
		records[index] = forged
		if _, err := VerifyAll(NetworkID{}, TopicID{}, records); !errors.Is(err, ErrInvalidSignature) {
			t.Errorf("index=%d: err=%v, expected %v", index, err, ErrInvalidSignature)
		}
		records[index] = genuine
	}
}
