apiVersion: apps/v1
kind: Deployment
metadata:
  name: weir-csi-controller
spec:
  replicas: 2
  selector:
    matchLabels: {app: weir-csi-controller}
  template:
    metadata:
      labels: {app: weir-csi-controller}
    spec:
      serviceAccountName: weir-csi
      priorityClassName: system-cluster-critical
      nodeSelector: {kubernetes.io/os: linux}
      securityContext: {runAsUser: 65534, runAsGroup: 65534, fsGroup: 65534}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: weir-csi-controller}
      containers:
        - name: weir
          image: weir
          args: [csi, controller, --socket=/csi/csi.sock, --credentials=/credentials, --keep-revocations-in=/kept]
          envFrom: [{configMapRef: {name: weir-csi}}]
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: credentials, mountPath: /credentials, readOnly: true}
            - {name: kept, mountPath: /kept}
        # Each timeout outlasts a failover in Weir, and the fencing of a node.
        - name: provisioner
          image: csi-provisioner
          args:
            - --csi-address=/csi/csi.sock
            - --leader-election
            - --timeout=2m
            - --immediate-topology=false
            - --enable-capacity
            - --capacity-for-immediate-binding
            - --capacity-ownerref-level=2
          env:
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          volumeMounts: [{name: socket, mountPath: /csi}]
        - name: attacher
          image: csi-attacher
          args: [--csi-address=/csi/csi.sock, --leader-election, --timeout=2m, --retry-interval-max=20s]
          volumeMounts: [{name: socket, mountPath: /csi}]
        - name: resizer
          image: csi-resizer
          args: [--csi-address=/csi/csi.sock, --leader-election, --timeout=2m, --handle-volume-inuse-error=false]
          volumeMounts: [{name: socket, mountPath: /csi}]
        - name: snapshotter
          image: csi-snapshotter
          args: [--csi-address=/csi/csi.sock, --leader-election, --timeout=2m]
          volumeMounts: [{name: socket, mountPath: /csi}]
      volumes:
        - {name: socket, emptyDir: {}}
        - {name: kept, emptyDir: {}}
        - {name: credentials, secret: {secretName: weir-credentials}}
