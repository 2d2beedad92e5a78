package provider

import (
	"errors"
	"log/slog"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/storage"
)

// ChangeBurst is changeBurst.
const ChangeBurst = changeBurst

// openStore returns a store that writes no birth times.
func openStore(directory string) store {
	return store{struct{ storage.FS }{storage.OS{}}, directory, slog.New(slog.DiscardHandler)}
}

// AgeStore moves the times of the registrations in directory into the past by age.
func AgeStore(directory string, parameters *epoch.Parameters, age time.Duration) error {
	s := openStore(directory)
	intents, err := s.loadIntents(parameters)
	for _, stored := range intents {
		stored.Since -= age.Milliseconds()
		stored.Saved -= age.Milliseconds()
		stored.Known -= age.Milliseconds()
		stored.ActiveAt -= age.Milliseconds()
		if err == nil {
			err = s.saveIntent(stored)
		}
	}
	return err
}

// StoreWithdrawalTime makes directory look as if a topic had been withdrawn at withdrawnAt.
func StoreWithdrawalTime(directory string, withdrawnAt time.Time) error {
	s := openStore(directory)
	return s.writeFile(s.getHistoryPath(), withdrawalHistory{KnownAt: withdrawnAt.UnixMilli()})
}

// DowngradeStore rewrites the registrations in directory as the release of protocol version 2 stored them, with since as their time.
func DowngradeStore(directory string, parameters *epoch.Parameters, since time.Time) error {
	s := openStore(directory)
	intents, err := s.loadIntents(parameters)
	for _, stored := range intents {
		if err == nil {
			err = s.saveIntent(storedIntent{Intent: stored.Intent, Since: since.UnixMilli(), IsSaved: stored.IsSaved})
		}
	}
	return err
}

// DowngradeStoreToVersion3 rewrites the registrations in directory as the release of protocol version 3 stored them: with issue times, and no content versions.
func DowngradeStoreToVersion3(directory string, parameters *epoch.Parameters) error {
	s := openStore(directory)
	intents, err := s.loadIntents(parameters)
	for _, stored := range intents {
		if stored.IsSaved && stored.Unverified == 0 {
			stored.Saved = stored.Since
		}
		stored.Known, stored.ActiveAt, stored.RequestVersion = 0, 0, 0
		err = errors.Join(err, s.saveIntent(stored))
	}
	return err
}

// StoreDefaultAddress makes the advertisements in directory use the default address, which was last address.
func StoreDefaultAddress(directory string, parameters *epoch.Parameters, address netip.AddrPort) error {
	s := openStore(directory)
	intents, err := s.loadIntents(parameters)
	for _, stored := range intents {
		storedGrant, _ := s.loadGrant(stored.Intent.topicID)
		stored.Intent.Advertisement.Addresses, storedGrant.PublicAddress = nil, address
		err = errors.Join(err, s.saveIntent(stored), s.saveGrant(stored.Intent.topicID, storedGrant))
	}
	return err
}

// ExpireTickets makes the tickets in directory unusable.
func ExpireTickets(directory string, parameters *epoch.Parameters) error {
	s := openStore(directory)
	intents, err := s.loadIntents(parameters)
	for _, stored := range intents {
		storedGrant, _ := s.loadGrant(stored.Intent.topicID)
		storedGrant.Ticket.ExpiresAt = 1
		err = errors.Join(err, s.saveGrant(stored.Intent.topicID, storedGrant))
	}
	return err
}
