# The cluster's home, such as s3://my-bucket/prod?region=us-east-1, gs://my-bucket/prod or azblob://container/prod?account=name.
bucket: ""

# Whether `helm install` makes the cluster, if the bucket has none. An upgrade never does, so a mistyped prefix cannot make a second.
# Set it to false after the first sync if your tool renders the chart as an install each time, as Argo CD does,
# and from the start if the data comes from `cairn import` or `cairn restore`.
init: true

nodes: 3
# So many of the nodes vote. The rest serve reads and watches.
voters: 3

# More nodes, which only serve clients, from a small disk: see docs/operate/sizing.md. They have a Service of their own, NAME-light,
# for which the certificate must be good too. With as much storage as the others, one of them takes the place of a voter that is lost.
light:
  nodes: 0
  storage: 10Gi

# `helm upgrade` is refused unless every pod is ready, since Kubernetes would stop one regardless.
# This accepts that the cluster may stop, as for an upgrade that mends the pods. Give the number that the refusal names.
# That is the release's next revision, so the value does nothing in the later upgrades that Helm carries it into.
upgradeWhileNotReady: 0
# Choose OnDelete if your tool renders the chart without asking the cluster, as Argo CD does: see deploy/README.md.
updateStrategy: RollingUpdate

image:
  repository: cairn
  tag: ""  # the chart's appVersion
  pullPolicy: IfNotPresent
  pullSecrets: []

# The limit of each node, which it keeps within. This suits 4 GB of live data: see docs/operate/sizing.md.
memory: 12Gi
# This is a request. A limit would add stalls.
cpu: "4"
storage:
  size: 50Gi
  className: ""  # the default class

# Give exactly one of secretName, issuerRef and insecure.
tls:
  # A secret with tls.crt, tls.key and ca.crt. The certificate must be good for NAME.NAMESPACE.svc and *.NAME.NAMESPACE.svc.
  secretName: ""
  # Or cert-manager's issuer of that secret, such as {name: my-ca, kind: ClusterIssuer}.
  issuerRef: {}
  # Or no TLS: whoever reaches the pods may read and write everything.
  insecure: false
  # Whether clients need a certificate from ca.crt. Without one they need a password: see docs/operate/security.md.
  clientCertificates: true

encryption:
  # A secret whose item `keys` is the key file: see docs/operate/security.md. Give it from the first install. Edit the secret to change the key.
  secretName: ""

zones:
  # DoNotSchedule leaves a pod waiting rather than let one zone have more than its share.
  whenUnsatisfiable: ScheduleAnyway
  # Set it to false to let pods share a machine, as on a laptop.
  onePerMachine: true

# The pods' identity in the cloud.
#   AWS:    annotations: {eks.amazonaws.com/role-arn: ...}, or nothing with Pod Identity
#   Google: annotations: {iam.gke.io/gcp-service-account: ...}, or grant the bucket to this account itself
#   Azure:  annotations: {azure.workload.identity/client-id: ...}, and podLabels: {azure.workload.identity/use: "true"}
serviceAccount:
  annotations: {}
# Or credentials from a secret: [{secretRef: {name: bucket-keys}}].
envFrom: []
env: []

# These need the Prometheus operator, and Grafana's sidecar. One release's alerts and dashboard serve every cluster.
monitoring:
  podMonitor: false
  alerts: false
  dashboard: false
  # For the operator's selectors, such as {release: kube-prometheus-stack}.
  labels: {}

# More flags for `cairn serve`, such as [--retention=24h].
args: []
podLabels: {}
podAnnotations: {}
nodeSelector: {}
tolerations: []
priorityClassName: ""
