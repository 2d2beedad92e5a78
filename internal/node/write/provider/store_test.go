package provider

import (
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/storage"
)

// migrateFixture returns a store with the files that the first release wrote for one advertisement,
// after loading and saving them as a provider does.
func migrateFixture(t *testing.T) (store, *intent, grant) {
	t.Helper()
	s := store{storage.OS{}, t.TempDir(), slog.New(slog.DiscardHandler)}
	if err := os.CopyFS(s.directory, os.DirFS("testdata/version1")); err != nil {
		t.Fatal(err)
	}
	intents, err := s.loadIntents(new(epoch.DefaultParameters()))
	if err != nil || len(intents) != 1 {
		t.Fatalf("intents=%v, err=%v", intents, err)
	}
	loaded, isVersion1 := s.loadGrant(intents[0].Intent.topicID)
	if !isVersion1 {
		t.Fatal("the grant of version 1 did not load")
	}
	if err := s.saveGrant(intents[0].Intent.topicID, loaded); err != nil {
		t.Fatal(err)
	}
	return s, intents[0].Intent, loaded
}

func TestVersion1FilesAreMigrated(t *testing.T) {
	s, migrated, migratedGrant := migrateFixture(t)
	topic := migrated.topicID
	if names, _ := s.fileSystem.List(s.directory); !slices.Equal(names, []string{topic.String() + grantExtension, topic.String() + intentExtension}) {
		t.Errorf("files=%v", names)
	}
	expected := &intent{Advertisement: &Advertisement{Tags: []string{"gpu"}, Capacity: 7, Lease: time.Minute}}
	intents, err := s.loadIntents(new(epoch.DefaultParameters()))
	if err != nil || intents[0].Intent.Topic != "transcode-av1" || !intents[0].Intent.equals(expected) {
		t.Errorf("intents=%+v, err=%v", intents, err)
	}
	if actual, _ := s.loadGrant(topic); len(actual.Ticket.Signatures) != 2 || !slices.Equal(actual.Ticket.Signatures, migratedGrant.Ticket.Signatures) ||
		!actual.PublicAddress.Addr().IsLoopback() {
		t.Errorf("grant=%+v", actual)
	}
}

// flipEachBit calls checkFile once for each bit of the file at path, with that bit inverted.
func flipEachBit(t *testing.T, path string, checkFile func(bitIndex int)) {
	t.Helper()
	original, err := os.ReadFile(path)
	for bitIndex := 0; err == nil && bitIndex < 8*len(original); bitIndex++ {
		damaged := slices.Clone(original)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		err = os.WriteFile(path, damaged, 0o600)
		checkFile(bitIndex)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestEveryFlippedBitIsDetected(t *testing.T) {
	s, migrated, _ := migrateFixture(t)
	flipEachBit(t, s.getPath(migrated.topicID, grantExtension), func(bitIndex int) {
		if loaded, _ := s.loadGrant(migrated.topicID); loaded.Ticket.ExpiresAt != 0 || loaded.PublicAddress.IsValid() {
			t.Fatalf("bitIndex=%d: a damaged grant loaded", bitIndex)
		}
	})
	flipEachBit(t, s.getPath(migrated.topicID, intentExtension), func(bitIndex int) {
		if _, err := s.loadIntents(new(epoch.DefaultParameters())); err == nil {
			t.Fatalf("bitIndex=%d: a damaged intent loaded", bitIndex)
		}
	})
}

func TestPublicAddressHasPortOnlyIfItIsKnown(t *testing.T) {
	for text, expected := range map[string]string{
		"192.0.2.1:0": "/ip4/192.0.2.1", "192.0.2.1:4000": "/ip4/192.0.2.1/udp/4000", "[2001:db8::1]:0": "/ip6/2001:db8::1",
	} {
		address := netip.MustParseAddrPort(text)
		if actual := record.FormatDefaultAddress(address); actual != expected || record.ParseDefaultAddress([]string{actual}) != address {
			t.Errorf("address=%s: multiaddr=%s, expected %s", text, actual, expected)
		}
	}
}

// unstableDisk reports birthTime for temporary files, and finalBirthTime for the others.
type unstableDisk struct {
	storage.OS
	birthTime, finalBirthTime int64
}

func (d unstableDisk) ReadBirthTime(path string) int64 {
	if filepath.Ext(path) == storage.TemporaryExtension {
		return d.birthTime
	}
	return d.finalBirthTime
}

func TestOnlyAReliableBirthTimeShowsACopy(t *testing.T) {
	for name, c := range map[string]struct {
		written, read unstableDisk
		isCopy        bool
	}{
		"copied":              {unstableDisk{birthTime: 1_000, finalBirthTime: 1_000}, unstableDisk{finalBirthTime: 2_000}, true},
		"rounded":             {unstableDisk{birthTime: 1_009, finalBirthTime: 1_009}, unstableDisk{finalBirthTime: 1_000}, false},
		"unknown at the read": {unstableDisk{birthTime: 1_000, finalBirthTime: 1_000}, unstableDisk{}, false},
		"changed by a rename": {unstableDisk{birthTime: 2_000, finalBirthTime: 1_000}, unstableDisk{finalBirthTime: 1_000}, false},
	} {
		s, migrated, _ := migrateFixture(t)
		s.fileSystem = c.written
		saveErr := s.saveIntent(storedIntent{Intent: migrated})
		s.fileSystem = c.read
		if intents, err := s.loadIntents(new(epoch.DefaultParameters())); saveErr != nil || err != nil || intents[0].IsCopy != c.isCopy {
			t.Errorf("%s: intents=%+v, saveErr=%v, err=%v", name, intents, saveErr, err)
		}
	}
}

func TestRenewalIsStoredOnceTheFileIsOld(t *testing.T) {
	previous := storedIntent{Intent: &intent{Advertisement: &Advertisement{}}, Since: 1, IsSaved: true}
	for age, expected := range map[time.Duration]bool{-time.Millisecond: false, time.Minute: true, renewalStoreInterval: false} {
		renewed := previous
		renewed.Since += age.Milliseconds()
		renewed.ActiveAt = renewed.Since
		if actual := renewed.isRecentRenewalOf(previous); actual != expected {
			t.Errorf("age=%v: isRecentRenewalOf=%t, expected %t", age, actual, expected)
		}
	}
}
