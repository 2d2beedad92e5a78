package resolver

import (
	"context"
	"encoding/hex"
	"errors"
	"io/fs"
	"math"
	"net/netip"
	"path/filepath"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/storage"
)

// The file names carry the format version. Descriptors are named by their digest.
const (
	stateFileName       = "state.v1"
	referralFileName    = "referrals.v1"
	descriptorExtension = ".descriptor-v1"
)

// storedState is the content of the state file. Headers are verified again when
// they are loaded, so a damaged or foreign file costs only a fetch. A header with sections is stored as a proof,
// or as its difference from the one before it.
type storedState struct {
	_        struct{} `cbor:",toarray"`
	Headers  []epoch.HeaderUpdate
	Contacts []netip.AddrPort
}

// storedReferral is an element of the referral file. It holds hints, so damage costs only calls.
type storedReferral struct {
	_                struct{} `cbor:",toarray"`
	Cohort           epoch.CohortID
	Trusted, Members epoch.AddressList
}

// keepStored saves the cache soon after the first header, and then at growing intervals, until ctx ends.
func (r *Resolver) keepStored(ctx context.Context) {
	if changed := r.Changed(); r.GetLatestView() == nil {
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
	for backoff := (request.Backoff{Initial: minRefreshInterval, Max: idlePollInterval}); backoff.Wait(ctx) == nil; {
		r.saveCacheIfDue()
	}
}

// saveCacheIfDue is the periodic SaveCache. In a network with a roster sample, a peer without a role saves once
// per sample: the writes would otherwise be a third of its CPU time, and it saves again when it closes.
func (r *Resolver) saveCacheIfDue() {
	if header := r.GetLatestHeader(); header != nil && header.Sample != nil && !r.seated.Load() &&
		r.savedSampleNumber.Swap(header.Sample.Number) == header.Sample.Number {
		return
	}
	r.SaveCache()
}

// SaveCache writes a changed cache to the configured directory. A failure is only
// logged, since the cache can be fetched again.
func (r *Resolver) SaveCache() {
	r.saveLock <- struct{}{}
	defer func() { <-r.saveLock }()
	if r.config.Directory == "" || r.GetLatestView() == nil || !r.isDirty.Swap(false) {
		return
	}
	if err := r.writeFiles(r.encodeFiles()); err != nil {
		r.isDirty.Store(true)
		r.config.Logger.Debug("resolver cache was not stored", "error", err)
	}
}

// encodeFiles returns the expected contents of the directory, by file name.
func (r *Resolver) encodeFiles() map[string][]byte {
	state := storedState{Contacts: append(r.ListContacts(), r.ListServers()...)}
	views := r.getViews()
	if !r.seated.Load() {
		views = views[max(len(views)-2, 0):]
	}
	var base *epoch.HeaderView
	for _, view := range views {
		update := epoch.HeaderUpdate{Proof: view.GetProof()}
		if isWhole(view) {
			update, base = encodeAfter(base, view), view
		}
		state.Headers = append(state.Headers, update)
	}
	files := map[string][]byte{stateFileName: codec.Encode(state), referralFileName: codec.Encode(r.listStoredReferrals())}
	if r.seated.Load() {
		for _, cached := range r.descriptors.listDescriptors() {
			if _, info := r.findDescriptor(cached.cohort.Digest); info != nil {
				files[hex.EncodeToString(cached.cohort.Digest[:])+descriptorExtension] = cached.encoded
			}
		}
	}
	return files
}

func (r *Resolver) writeFiles(files map[string][]byte) error {
	fileSystem, directory := r.config.FS, r.config.Directory
	if err := fileSystem.MkdirAll(directory); err != nil {
		return err
	}
	storedNames, err := fileSystem.List(directory)
	for _, name := range storedNames {
		if filepath.Ext(name) == descriptorExtension && files[name] == nil {
			err = errors.Join(err, fileSystem.Remove(filepath.Join(directory, name)))
		}
	}
	for name, data := range files {
		if filepath.Ext(name) != descriptorExtension || !slices.Contains(storedNames, name) {
			err = errors.Join(err, storage.WriteFile(fileSystem, filepath.Join(directory, name), data))
		}
	}
	return err
}

func (r *Resolver) loadCache() error {
	if r.config.Directory == "" {
		return nil
	}
	data, err := r.config.FS.ReadFile(filepath.Join(r.config.Directory, stateFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var state storedState
	if err := codec.Decode(data, &state); err != nil {
		return err
	}
	// A stored header was accepted before, so the clock, which is not measured yet, has no say.
	updates := slices.DeleteFunc(state.Headers, func(update epoch.HeaderUpdate) bool { return update.Proof != nil && !r.isLookupOnly })
	if err := r.addUpdates(updates, math.MaxInt64); err != nil {
		return err
	}
	r.contacts.addAddresses(state.Contacts...)
	return errors.Join(r.loadReferrals(), r.loadDescriptors())
}

// listStoredReferrals returns members of the cohorts of the last two headers, from referrals and descriptors.
// Only the authorities could supply trusted ones again.
func (r *Resolver) listStoredReferrals() (stored []storedReferral) {
	headers, isListed := r.getViews(), map[epoch.CohortID]bool{}
	for _, view := range headers[max(len(headers)-2, 0):] {
		for index := range view.CountCohorts() {
			id := view.GetCohortID(index)
			if members := r.SampleKnownMembers(id, message.MaxReferralCount); len(members) > 0 && !isListed[id] {
				isListed[id] = true
				stored = append(stored, storedReferral{Cohort: id, Trusted: r.sampleTrustedMembers(id, message.MaxReferralCount), Members: members})
			}
		}
	}
	return stored
}

func (r *Resolver) loadReferrals() error {
	data, err := r.config.FS.ReadFile(filepath.Join(r.config.Directory, referralFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var stored []storedReferral
	if err := codec.Decode(data, &stored); err != nil {
		return err
	}
	isObsolete := func(epoch.CohortID) bool { return false }
	for _, entry := range stored {
		if r.findNewest(func(v *epoch.HeaderView) bool { return v.HasCohort(entry.Cohort) }) != nil {
			r.referrals.addMembers(entry.Cohort, entry.Trusted, true, isObsolete)
			r.referrals.addMembers(entry.Cohort, entry.Members, false, isObsolete)
		}
	}
	return nil
}

func (r *Resolver) loadDescriptors() error {
	names, err := r.config.FS.List(r.config.Directory)
	for _, name := range names {
		if filepath.Ext(name) != descriptorExtension {
			continue
		}
		r.seated.Store(true) // keeps the files until the peer has looked for its seats
		path := filepath.Join(r.config.Directory, name)
		encoded, loadErr := r.config.FS.ReadFile(path)
		if loadErr == nil {
			loadErr = r.addListedDescriptor(nil, encoded)
		}
		if loadErr != nil {
			err = errors.Join(err, loadErr, r.config.FS.Remove(path))
		}
	}
	return err
}
