# The API server's way to the nodes, for /etc/kubernetes/manifests on each control-plane machine: see docs/operate/deploy.md.
# Set the image, the three machines' addresses, and the cluster's id as `cairn status` prints it.
apiVersion: v1
kind: Pod
metadata:
  name: cairn-proxy
  namespace: kube-system
  labels: {component: cairn-proxy, tier: control-plane}
spec:
  hostNetwork: true
  priorityClassName: system-node-critical
  priority: 2000001000
  enableServiceLinks: false
  securityContext:
    # Only root may read kubeadm's keys.
    runAsUser: 0
    seccompProfile: {type: RuntimeDefault}
  containers:
    - name: proxy
      image: cairn:latest
      imagePullPolicy: IfNotPresent
      args:
        - proxy
        - --endpoints=https://10.0.0.1:2379,https://10.0.0.2:2379,https://10.0.0.3:2379
        # With this, one node is enough to start on.
        - --cluster-id=my-cluster-id
        # To keep to the nodes of this machine's zone, add --zone as in cairn.yaml.
        - --cacert=/etc/kubernetes/pki/etcd/ca.crt
        - --cert=/etc/kubernetes/pki/etcd/peer.crt
        - --key=/etc/kubernetes/pki/etcd/peer.key
        - --client-listen=https://127.0.0.1:23790
        - --http-listen=127.0.0.1:23791
        - --cert-file=/etc/kubernetes/pki/etcd/server.crt
        - --key-file=/etc/kubernetes/pki/etcd/server.key
        - --trusted-ca-file=/etc/kubernetes/pki/etcd/ca.crt
      livenessProbe:
        httpGet: {host: 127.0.0.1, port: 23791, path: /livez}
        timeoutSeconds: 15
        failureThreshold: 8
      readinessProbe:
        httpGet: {host: 127.0.0.1, port: 23791, path: /readyz}
        periodSeconds: 2
      resources:
        requests: {cpu: 250m, memory: 256Mi}
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL]}
      volumeMounts:
        - {name: certificates, mountPath: /etc/kubernetes/pki/etcd, readOnly: true}
  volumes:
    - name: certificates
      hostPath: {path: /etc/kubernetes/pki/etcd, type: Directory}
