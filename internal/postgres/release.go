package postgres

import "fmt"

// Release is a version of PostgreSQL, as server_version_num gives it.
type Release int

const releasesPerMajor = 1_0000

// Major is the first part of the version.
func (r Release) Major() int { return int(r / releasesPerMajor) }

func (r Release) String() string { return fmt.Sprintf("%d.%d", r/releasesPerMajor, r%releasesPerMajor) }

// oldestReleases are the first of their major versions that the tier can use. Before 16.9 and 17.5,
// a stream that had a transaction open across a change of the catalog went on decoding under the
// old one, and so lost or mislabelled later changes. The first fix could exhaust a server's memory.
var oldestReleases = []Release{16_0010, 17_0006, 18_0000}

// UnfitRelease says that a member runs a release that the tier refuses.
type UnfitRelease struct{ Running, Needed Release }

func (e UnfitRelease) Error() string { return e.Problem() + "; " + e.Fix() }

// Problem says what is wrong with the release.
func (e UnfitRelease) Problem() string {
	what := "can lose changes, or exhaust the server's memory, when it decodes them"
	if e.Running/releasesPerMajor != e.Needed/releasesPerMajor {
		what = "cannot decode changes on a replica"
	}
	return fmt.Sprintf("runs PostgreSQL %s, which %s", e.Running, what)
}

// Fix names the release to install.
func (e UnfitRelease) Fix() string { return fmt.Sprintf("install %s or newer", e.Needed) }

// Check returns an UnfitRelease, or nil.
func (r Release) Check() error {
	for _, oldest := range oldestReleases {
		if r/releasesPerMajor <= oldest/releasesPerMajor && r < oldest {
			return UnfitRelease{r, oldest}
		} else if r/releasesPerMajor == oldest/releasesPerMajor {
			break
		}
	}
	return nil
}
