package cli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/protocol/risk"
	"example.com/cohortnet/internal/storage"
)

type initFlags struct {
	outputFlags
	outputDirectory  string
	name             string
	descriptionPaths []string
	authorityCount   int
	liarShare        float64
	reachableShare   float64
	assignments      []string
	// hasReachableShare is set if the operator has given reachableShare.
	hasReachableShare bool
}

type initResult struct {
	GenesisPath          string     `json:"genesis"`
	SizingPath           string     `json:"sizing,omitempty"`
	Network              string     `json:"network"`
	AuthorityCount       int        `json:"authority_count"`
	FaultyAuthorityLimit int        `json:"faulty_authority_limit"`
	MinRosterSize        int        `json:"min_roster_size"`
	Cohort               rosterRisk `json:"cohort"`
	AuthorityDirectories []string   `json:"authority_directories,omitempty"`
}

func newInitCommand() *cobra.Command {
	f := initFlags{liarShare: risk.DefaultCohorts().LiarShare}
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a network's genesis file",
		Long: `Create genesis.json, which every node of a network needs.

With --authority, it lists authorities whose operators ran "cohortnet authority keygen".
Without it, the network is for this machine only, and init also creates the authorities' keys.

To derive cohort_size for a public network, init needs --reachable-share. Hosts behind NAT hold no seat,
so liars get a larger share of the seats than of the hosts, and cohorts must be larger. Give a low estimate.`,
		Example: `  cohortnet init --dir net --set cohort_size=4
  cohortnet init --dir net --name meshwork --reachable-share 80% --authority a.json --authority b.json --authority c.json --authority d.json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.run(command) },
	}
	flags := command.Flags()
	flags.StringVar(&f.outputDirectory, "dir", ".", "output `directory`")
	flags.StringVar(&f.name, "name", "cohortnet", "network name")
	flags.StringArrayVar(&f.descriptionPaths, "authority", nil, "an authority's public authority.json `file` (repeatable)")
	flags.IntVar(&f.authorityCount, "authority-count", 4, "number of loopback authorities to create")
	flags.Var((*FractionValue)(&f.liarShare), "liar-share", "share of lying hosts to survive, which determines cohort_size")
	registerReachableShare(command, &f.reachableShare)
	flags.StringArrayVar(&f.assignments, "set", nil, "genesis parameter as `name=value`, such as cohort_size=16 (repeatable)")
	command.MarkFlagsMutuallyExclusive("authority", "authority-count")
	f.register(command)
	return command
}

func (f *initFlags) run(command *cobra.Command) error {
	result := &initResult{GenesisPath: filepath.Join(f.outputDirectory, "genesis.json")}
	if _, err := os.Lstat(result.GenesisPath); err == nil {
		return fmt.Errorf("path=%q: %w; choose another --dir", result.GenesisPath, fs.ErrExist)
	}
	f.hasReachableShare = command.Flags().Changed("reachable-share")
	genesis, secrets, err := f.buildGenesis()
	if err != nil {
		return NewUsageError("%w", err)
	}
	authorities := epoch.AuthoritySet(genesis.Authorities)
	result.Network, result.MinRosterSize = genesis.NetworkID().String(), genesis.Parameters.MinRosterSize
	result.AuthorityCount, result.FaultyAuthorityLimit = len(authorities), authorities.WeakQuorumSize()-1
	model := f.getRiskModel(&genesis.Parameters)
	result.Cohort.SeatLiarShare = model.LiarShare
	if result.Cohort.CohortRisk, err = model.ComputeRisk(genesis.Parameters.CohortSize); err != nil {
		return NewUsageError("%w", err)
	}
	if err := (storage.OS{}).MkdirAll(f.outputDirectory); err != nil {
		return err
	}
	for index, secret := range secrets {
		path := filepath.Join(f.outputDirectory, fmt.Sprintf("authority-%d", index))
		if err := authority.SaveAuthority(path, secret, authorities[index]); err != nil {
			return err
		}
		result.AuthorityDirectories = append(result.AuthorityDirectories, path)
	}
	if f.hasReachableShare {
		result.SizingPath = authority.GetSizingPath(result.GenesisPath)
		if err := authority.SaveSizing(result.SizingPath, &authority.Sizing{Network: result.Network, LiarShare: f.liarShare, ReachableShare: f.reachableShare}); err != nil {
			return err
		}
	}
	if err := authority.SaveGenesis(result.GenesisPath, genesis); err != nil {
		return err
	}
	return f.writeResult(command, result, result.formatText)
}

// buildGenesis returns secrets only for a network on this machine.
func (f *initFlags) buildGenesis() (*epoch.Genesis, []authority.Secret, error) {
	if err := record.CheckSpelling("name", f.name); err != nil {
		return nil, nil, err
	}
	if len(f.descriptionPaths) == 0 {
		return f.buildLoopbackGenesis()
	}
	parameters := epoch.DefaultParameters()
	var authorities []epoch.Authority
	isPrivate := true
	for _, path := range f.descriptionPaths {
		description, err := authority.LoadDescription(path)
		if err != nil {
			return nil, nil, err
		}
		authorities = append(authorities, description)
		isPrivate = isPrivate && !parameters.IsDialable(description.Address)
	}
	parameters.AllowPrivateAddresses = isPrivate
	if err := f.completeParameters(&parameters, !isPrivate); err != nil {
		return nil, nil, err
	}
	genesis, err := authority.NewGenesis(f.name, parameters, authorities)
	return genesis, nil, err
}

func (f *initFlags) buildLoopbackGenesis() (*epoch.Genesis, []authority.Secret, error) {
	if f.authorityCount < 1 || f.authorityCount > epoch.MaxAuthorityCount {
		return nil, nil, fmt.Errorf("authority-count=%d, expected 1 to %d", f.authorityCount, epoch.MaxAuthorityCount)
	}
	parameters := epoch.LocalParameters()
	addresses, err := authority.FindLoopbackAddresses(f.authorityCount)
	if err := errors.Join(err, f.completeParameters(&parameters, false)); err != nil {
		return nil, nil, err
	}
	return authority.GenerateNetwork(rand.Reader, f.name, parameters, addresses)
}

// completeParameters applies --set, then derives cohort_size and min_roster_size unless they were set.
// If isPublic is set, some cohort size must suffice even then.
func (f *initFlags) completeParameters(parameters *epoch.Parameters, isPublic bool) error {
	isSet := make(map[string]bool)
	for _, assignment := range f.assignments {
		name, value, err := epoch.ParseAssignment(assignment)
		if err == nil {
			err = parameters.SetValue(name, value)
		}
		if err != nil {
			return err
		}
		isSet[name] = true
	}
	if err := parameters.Validate(); err != nil {
		return err
	}
	if isPublic && !f.hasReachableShare && !isSet["cohort_size"] {
		return errors.New("a public network needs --reachable-share, such as 80%: the least share of the honest hosts that accept UDP requests from the Internet. " +
			"The others hold no seat, which raises the liars' share of the seats; see 'cohortnet risk cohort --help'")
	}
	model := f.getRiskModel(parameters)
	cohort, err := model.FindSize(risk.DefaultMaxStallProbability)
	if err != nil && (isPublic || !isSet["cohort_size"]) {
		return fmt.Errorf("liars would hold %s of the seats; use --set require_seat_invitation=true with the liar share and the reachable share of the invited hosts: %w",
			formatShare(model.LiarShare), err)
	}
	if !isSet["cohort_size"] {
		parameters.CohortSize = cohort.Size
	}
	if !isSet["min_roster_size"] {
		parameters.MinRosterSize = parameters.CohortSize
	}
	return nil
}

func (f *initFlags) getRiskModel(parameters *epoch.Parameters) risk.Cohorts {
	model := risk.DefaultCohorts()
	model.LiarShare, model.Count = f.liarShare, parameters.CohortCount
	return model.ApplyReachability(f.reachableShare)
}

func (r *initResult) formatText(text *TextBuilder) {
	text.AddRow("Genesis:", r.GenesisPath)
	if r.SizingPath != "" {
		text.AddRow("Sizing:", r.SizingPath+"; each authority keeps it beside its genesis file")
	}
	text.AddRow("Network:", r.Network)
	text.AddRow("Authorities:", fmt.Sprintf("%d, of which %d may fail or lie", r.AuthorityCount, r.FaultyAuthorityLimit))
	text.AddRow("Cohorts:", fmt.Sprintf("%d seats, quorum %d; formed once %d hosts are reachable", r.Cohort.Size, r.Cohort.QuorumSize, r.MinRosterSize))
	text.AddRow("Stall risk:", fmt.Sprintf("%s if %s of the reachable hosts lie", formatProbability(r.Cohort.AnyStallProbability, "epochs"), formatShare(r.Cohort.SeatLiarShare)))
	if r.MinRosterSize < r.Cohort.Size {
		text.AddRow("At launch:", fmt.Sprintf("%s; the risk above applies from %d hosts", formatCohortSize(r.MinRosterSize), r.Cohort.Size))
	}
	if len(r.AuthorityDirectories) > 0 {
		text.AddLine("")
		text.AddLine("Start the authorities:")
	}
	for _, path := range r.AuthorityDirectories {
		text.AddLine("  cohortnet authority --genesis %q --dir %q", r.GenesisPath, path)
	}
}
