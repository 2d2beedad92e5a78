package resolver

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"math"
	"net/netip"
	"path/filepath"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/storage"
)

// The file names carry the format version. Descriptors are named by their digest.
const (
	stateFileName       = "state.v1"
	descriptorExtension = ".descriptor-v1"
)

// storedState is the content of the state file. Headers are verified again when
// they are loaded, so a damaged or foreign file costs only a fetch.
type storedState struct {
	_        struct{} `cbor:",toarray"`
	Headers  []epoch.SignedHeader
	Contacts []netip.AddrPort
}

// SaveCache writes a changed cache to the configured directory. A failure is only
// logged, since the cache can be fetched again.
func (r *Resolver) SaveCache() {
	r.saveMutex.Lock()
	defer r.saveMutex.Unlock()
	if r.config.Directory == "" || r.GetLatestHeader() == nil || !r.isDirty.Swap(false) {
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
	headers := r.getHeaders()
	for index, signed := range headers {
		if r.seated.Load() || index+2 >= len(headers) {
			state.Headers = append(state.Headers, *signed)
		}
	}
	files := map[string][]byte{stateFileName: codec.Encode(state)}
	if r.seated.Load() {
		for _, cached := range r.descriptors.listDescriptors() {
			files[hex.EncodeToString(cached.cohort.Digest[:])+descriptorExtension] = cached.encoded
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
		if name == stateFileName || !slices.Contains(storedNames, name) {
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
	for i := range slices.Backward(state.Headers) {
		if _, err := r.addHeader(&state.Headers[i], math.MaxInt64); err != nil && !IsOtherHistory(err) {
			return err
		}
	}
	r.contacts.addAddresses(state.Contacts...)
	return r.loadDescriptors()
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
			loadErr = r.addListedDescriptor(encoded)
		}
		if loadErr != nil {
			err = errors.Join(err, loadErr, r.config.FS.Remove(path))
		}
	}
	return err
}
