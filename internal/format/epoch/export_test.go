package epoch

import "slices"

// OmitSection removes the section at index from proof, and gives it a valid path for the others.
func (p *HeaderProver) OmitSection(proof *HeaderProof, index int) {
	proof.Sections = slices.Delete(proof.Sections, index, index+1)
	var ranks []uint32
	for _, section := range proof.Sections {
		ranks = append(ranks, section.Rank)
	}
	_, proof.Path, _ = p.tree.ProveRanks(ranks)
}
