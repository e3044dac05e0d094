# Three nodes. Set the image and the bucket, give the service account access to
# the bucket, and provide the secret cairn-tls (tls.crt, tls.key, ca.crt), whose
# certificate must be good for cairn.NAMESPACE.svc and *.cairn.NAMESPACE.svc.
# The pods are not ready until you have run `cairn init` once: see ../README.md.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: cairn
---
apiVersion: v1
kind: Service
metadata:
  name: cairn
spec:
  # Headless, so that a client can hold a connection to each node.
  clusterIP: None
  # Ready means "safe to restart the next node". During a failover or an outage of the
  # bucket no node is, yet clients should stay. Any other Service needs this too.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: cairn}
  ports:
    - {name: client, port: 2379}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: cairn
spec:
  maxUnavailable: 1
  # Not AlwaysAllow: during an outage of the bucket no pod is ready, yet they serve reads and could not start again.
  unhealthyPodEvictionPolicy: IfHealthyBudget
  selector:
    matchLabels: {app.kubernetes.io/name: cairn}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: cairn
spec:
  replicas: 3
  serviceName: cairn
  # After a crash of all nodes, none is ready until the others are running too.
  podManagementPolicy: Parallel
  # With that policy a rolling update stops the last pod whatever state the others are in. See ../README.md.
  updateStrategy: {type: OnDelete, rollingUpdate: null}  # null removes what Kubernetes has filled in for an earlier type
  selector:
    matchLabels: {app.kubernetes.io/name: cairn}
  template:
    metadata:
      labels: {app.kubernetes.io/name: cairn}
    spec:
      serviceAccountName: cairn
      # Cairn reads its flags from CAIRN_* too, which is how links to this service are named.
      enableServiceLinks: false
      # By then the node has left the cluster. With a large store it may still be checking the bucket, and a kill loses only that check.
      terminationGracePeriodSeconds: 3600 # with a large store, a node that stops checks the bucket
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: cairn}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: cairn}
      containers:
        - name: cairn
          image: cairn:latest
          env:
            - name: POD_IP
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: POD_NAMESPACE
              valueFrom:
                fieldRef: {fieldPath: metadata.namespace}
            # Where Kubernetes does not copy this label from the node, the pod has no zone: see docs/operate/sizing.md.
            - name: POD_ZONE
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['topology.kubernetes.io/zone']
          args:
            - serve
            - --bucket=s3://my-bucket/prod?region=us-east-1
            - --data-dir=/var/lib/cairn
            - --zone=$(POD_ZONE)
            - --client-listen=:2379
            - --client-advertise=https://$(POD_NAME).cairn.$(POD_NAMESPACE).svc:2379
            - --peer-listen=:2380
            - --peer-advertise=[$(POD_IP)]:2380
            - --http-listen=:2381
            - --cert-file=/etc/cairn/tls.crt
            - --key-file=/etc/cairn/tls.key
            - --trusted-ca-file=/etc/cairn/ca.crt
            - --client-cert-auth
            - --log-format=json
          ports:
            - {name: client, containerPort: 2379}
            - {name: peer, containerPort: 2380}
            - {name: http, containerPort: 2381}
          livenessProbe:
            httpGet: {path: /livez, port: http}
            timeoutSeconds: 5
            # A node that is stuck checks nothing.
            terminationGracePeriodSeconds: 40
          readinessProbe:
            httpGet: {path: /readyz, port: http}
            periodSeconds: 2
            # Only restarts and the disruption budget go by this, and they must stop at once.
            failureThreshold: 1
          # For 4 GB of live data: see docs/operate/sizing.md. A CPU limit would add stalls.
          resources:
            requests: {cpu: "4", memory: 12Gi}
            limits: {memory: 12Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/cairn}
            - {name: tmp, mountPath: /tmp}
            - {name: tls, mountPath: /etc/cairn, readOnly: true}
      volumes:
        - name: tls
          secret: {secretName: cairn-tls}
        # For `cairn restore`, `undo` and `import`.
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
