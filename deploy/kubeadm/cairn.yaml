# A node, for /etc/kubernetes/manifests on each control-plane machine: see docs/operate/deploy.md.
# Set the image, the bucket and the zone, and replace 10.0.0.1 by this machine's address.
apiVersion: v1
kind: Pod
metadata:
  name: cairn
  namespace: kube-system
  # Monitoring stacks find etcd by these.
  labels: {component: etcd, tier: control-plane}
spec:
  hostNetwork: true
  priorityClassName: system-node-critical
  priority: 2000001000
  enableServiceLinks: false
  terminationGracePeriodSeconds: 3600 # with a large store, a node that stops checks the bucket
  securityContext:
    # Only root may read kubeadm's keys.
    runAsUser: 0
    seccompProfile: {type: RuntimeDefault}
  containers:
    - name: cairn
      image: cairn:latest
      imagePullPolicy: IfNotPresent
      args:
        - serve
        - --bucket=s3://my-bucket/prod?region=us-east-1
        - --zone=my-zone
        - --data-dir=/var/lib/cairn
        - --client-listen=https://127.0.0.1:2379,https://10.0.0.1:2379
        - --client-advertise=https://10.0.0.1:2379
        - --peer-listen=10.0.0.1:2380
        - --http-listen=127.0.0.1:2381
        - --cert-file=/etc/kubernetes/pki/etcd/server.crt
        - --key-file=/etc/kubernetes/pki/etcd/server.key
        - --trusted-ca-file=/etc/kubernetes/pki/etcd/ca.crt
        - --client-cert-auth
        - --peer-cert-file=/etc/kubernetes/pki/etcd/peer.crt
        - --peer-key-file=/etc/kubernetes/pki/etcd/peer.key
        - --peer-trusted-ca-file=/etc/kubernetes/pki/etcd/ca.crt
        - --watch-progress-notify-interval=5s
      livenessProbe:
        httpGet: {host: 127.0.0.1, port: 2381, path: /livez}
        timeoutSeconds: 15
        failureThreshold: 8
        # A node that is stuck checks nothing.
        terminationGracePeriodSeconds: 40
      readinessProbe:
        httpGet: {host: 127.0.0.1, port: 2381, path: /readyz}
        periodSeconds: 2
      # The node keeps within this limit: see docs/operate/sizing.md. A CPU limit would add stalls.
      resources:
        requests: {cpu: 500m, memory: 2Gi}
        limits: {memory: 2Gi}
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL]}
      volumeMounts:
        - {name: data, mountPath: /var/lib/cairn}
        - {name: tmp, mountPath: /tmp}
        - {name: certificates, mountPath: /etc/kubernetes/pki/etcd, readOnly: true}
  volumes:
    - name: data
      hostPath: {path: /var/lib/cairn, type: DirectoryOrCreate}
    # For `cairn restore`, `undo` and `import`.
    - {name: tmp, emptyDir: {}}
    - name: certificates
      hostPath: {path: /etc/kubernetes/pki/etcd, type: Directory}
