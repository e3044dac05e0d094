package s3

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/cairn-kv/cairn/bucket"
)

const (
	// renewalPause is the least time between two renewals, and how soon a rewritten credentials file is seen.
	renewalPause = time.Second
	// lastingPause is for other credentials that name no expiry, which may take a process to fetch.
	// It also bounds the pause after a failure.
	lastingPause = time.Minute
	// renewalTimeout is as long as the SDK lets a credential_process run.
	renewalTimeout = time.Minute
)

// A renewer has credentials ready before they are needed. The SDK reads its files once, and renews
// only after the expiry, in the path of a request, which on an idle follower is its bid for the
// leader lease. See journal/422-renewal.md.
type renewer struct {
	life  context.Context // once it has ended, only a request starts a renewal
	fetch func(context.Context) (aws.Credentials, error)
	pause time.Duration // between renewals of credentials that name no expiry
	// outlive is set for an EC2 role's, which AWS honours past their expiry while its metadata service is down.
	outlive bool

	mu       sync.Mutex // guards what follows
	current  aws.Credentials
	err      error // of the last renewal
	due      time.Time
	renewing chan struct{} // is closed when the renewal under way ends; nil if there is none
}

// renewing replaces the provider of the configuration that load has returned. Each renewal loads that anew.
func renewing(life context.Context, first aws.CredentialsProvider, load func(context.Context) (aws.Config, error)) aws.CredentialsProvider {
	sources := sourcesOf(first)
	if len(sources) == 0 || slices.Equal(sources, []aws.CredentialSource{aws.CredentialSourceEnvVars}) {
		return first // there are none, or they cannot change
	}
	r := &renewer{life: life, pause: lastingPause, outlive: slices.Equal(sources, []aws.CredentialSource{aws.CredentialSourceIMDS})}
	if slices.Equal(sources, []aws.CredentialSource{aws.CredentialSourceProfile}) {
		r.pause = renewalPause
	}
	r.fetch = func(ctx context.Context) (aws.Credentials, error) {
		now, err := load(ctx)
		if err != nil {
			return aws.Credentials{}, err
		}
		// While a file is being rewritten, the chain would go on to another identity, such as the machine's.
		if !slices.Equal(sourcesOf(now.Credentials), sources) {
			return aws.Credentials{}, errors.New("the AWS profile no longer has the kind of credentials that this process started with: put them back, in a file with no byte-order mark, or restart it")
		}
		return now.Credentials.Retrieve(ctx)
	}
	return r
}

func sourcesOf(provider aws.CredentialsProvider) []aws.CredentialSource {
	if p, ok := provider.(aws.CredentialProviderSource); ok {
		return p.ProviderSources()
	}
	return nil
}

// Retrieve waits only if there are no credentials yet, or they have expired.
func (r *renewer) Retrieve(ctx context.Context) (aws.Credentials, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.renewIfDue()
	if renewed := r.renewing; renewed != nil && !r.usable() {
		r.mu.Unlock()
		select {
		case <-renewed:
		case <-ctx.Done():
		}
		r.mu.Lock()
	}
	if r.usable() {
		return r.current, nil
	}
	// If the source itself gave expired ones there is no error, and the store is the judge.
	return r.current, errors.Join(r.err, ctx.Err())
}

func (r *renewer) usable() bool {
	return r.current.HasKeys() && (!r.current.Expired() || r.outlive && r.err != nil)
}

// renewNow starts a renewal, unless one is under way.
func (r *renewer) renewNow() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.due = time.Time{}
	r.renewIfDue()
}

// renewIfDue needs mu.
func (r *renewer) renewIfDue() {
	if r.renewing == nil && !time.Now().Before(r.due) {
		r.renewing = make(chan struct{})
		go r.renew()
	}
}

// renew sets the next renewal at half of the time that is left, so that a source can be down for the other half.
func (r *renewer) renew() {
	ctx, cancel := context.WithTimeout(context.Background(), renewalTimeout)
	defer cancel()
	fetched, err := r.fetch(ctx)

	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		r.current = fetched
	}
	if logger := bucket.Logger(r.life); err != nil && r.err == nil {
		logger.Warn("cannot renew the bucket's credentials; still trying", "error", err)
	} else if err == nil && r.err != nil {
		logger.Info("renewed the bucket's credentials")
	}
	pause := r.pause
	if r.current.CanExpire || !r.current.HasKeys() {
		pause = max(time.Until(r.current.Expires)/2, renewalPause)
	}
	if err != nil {
		pause = min(pause, lastingPause)
	}
	close(r.renewing)
	r.err, r.due, r.renewing = err, time.Now().Add(pause), nil
	time.AfterFunc(pause, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.life.Err() == nil {
			r.renewIfDue()
		}
	})
}
