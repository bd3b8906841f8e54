package migrate

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// A fenced etcd that is started again after the cutover would serve old keys. Only Auth makes it refuse reads and keep its data.
// So an import locks etcd's clients out before it has etcd stopped: it turns Auth on, with root as the only user.
// The lockout begins after the fence and ends before it, so whoever finds the fence ends both.

const (
	root = "root" // the user, and its role
	// lockoutPassword is no secret, so the way back cannot be lost. Whoever can present it could do anything before.
	lockoutPassword = "keyspace-import"
	// lockoutMark is a role with no rights. It says that an import added root, since no password can be tried while Auth is off.
	lockoutMark = "keyspace-import"
)

var errOwnUsers = errors.New("it has users of its own")

// A token goes with every call to an etcd, once there is one.
type token struct{ atomic.Value }

func (*token) RequireTransportSecurity() bool { return false }

func (t *token) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	fields := map[string]string{}
	if text, _ := t.Load().(string); text != "" {
		fields[rpctypes.TokenFieldNameGRPC] = text
	}
	return fields, nil
}

// unless returns err, if it is not the harmless one.
func unless(harmless, err error) error {
	if errors.Is(err, harmless) {
		return nil
	}
	return err
}

func (e *etcd) auth() pb.AuthClient { return pb.NewAuthClient(e.ActiveConnection()) }

// An authState says who has set up an etcd's Auth.
type authState int

const (
	noUsers   authState = iota
	ownUsers            // its operator has
	halfway             // an import has, and Auth is off
	lockedOut           // an import has, and Auth is on
)

// signIn takes later calls past a lockout, if there is one.
func (e *etcd) signIn(ctx context.Context) (authState, error) {
	e.token.Store("")
	users, err := e.auth().UserList(ctx, &pb.AuthUserListRequest{})
	var roles *pb.AuthRoleListResponse
	if err == nil {
		roles, err = e.auth().RoleList(ctx, &pb.AuthRoleListRequest{})
	}
	switch marked := slices.Contains(roles.GetRoles(), lockoutMark); {
	case isDenial(err):
	case err != nil, !marked && len(users.Users) == 0:
		return noUsers, err
	case !marked, slices.ContainsFunc(users.Users, func(name string) bool { return name != root }):
		return ownUsers, nil
	}
	denial := err
	switch reply, err := e.auth().Authenticate(ctx, &pb.AuthenticateRequest{Name: root, Password: lockoutPassword}); {
	case err == nil:
		e.token.Store(reply.Token)
		return lockedOut, nil
	case errors.Is(err, rpctypes.ErrGRPCAuthNotEnabled):
		return halfway, denial // after one, it has yet to be seen whose the users are
	case errors.Is(err, rpctypes.ErrGRPCAuthFailed), strings.Contains(err.Error(), "no password user"): // which has no code
		return ownUsers, nil
	default:
		return noUsers, err
	}
}

// isDenial reports whether Auth has refused a caller. A certificate names a user, who need not exist.
func isDenial(err error) bool {
	err = rpctypes.Error(err)
	return errors.Is(err, rpctypes.ErrUserEmpty) || errors.Is(err, rpctypes.ErrUserNotFound) || errors.Is(err, rpctypes.ErrPermissionDenied)
}

// authChanged reports whether a call may have failed because another process, or a late request, has changed Auth since signIn.
func authChanged(err error) bool {
	return isDenial(err) || slices.ContainsFunc([]error{rpctypes.ErrGRPCInvalidAuthToken, rpctypes.ErrGRPCAuthOldRevision, rpctypes.ErrGRPCAuthNotEnabled},
		func(sign error) bool { return errors.Is(err, sign) })
}

// lockOut changes nothing in an etcd that has users of its own.
func (e *etcd) lockOut(ctx context.Context) error {
	return e.insist(ctx, func(ctx context.Context) error {
		switch found, err := e.signIn(ctx); {
		case err != nil || found == lockedOut:
			return err
		case found == ownUsers:
			return errOwnUsers
		}
		if _, err := e.auth().RoleAdd(ctx, &pb.AuthRoleAddRequest{Name: lockoutMark}); unless(rpctypes.ErrGRPCRoleAlreadyExist, err) != nil {
			return err
		}
		if _, err := e.auth().UserAdd(ctx, &pb.AuthUserAddRequest{Name: root, Password: lockoutPassword}); unless(rpctypes.ErrGRPCUserAlreadyExist, err) != nil {
			return err
		}
		if _, err := e.auth().UserGrantRole(ctx, &pb.AuthUserGrantRoleRequest{User: root, Role: root}); err != nil {
			return err
		}
		_, err := e.auth().AuthEnable(ctx, &pb.AuthEnableRequest{})
		return err
	})
}

// letIn undoes all or part of a lockOut. With no root, a request to turn Auth on that etcd runs late fails.
func (e *etcd) letIn(ctx context.Context) error {
	return e.insist(ctx, func(ctx context.Context) error {
		if found, err := e.signIn(ctx); err != nil || found == noUsers || found == ownUsers {
			return err
		}
		if _, err := e.auth().AuthDisable(ctx, &pb.AuthDisableRequest{}); err != nil {
			return err
		}
		e.token.Store("")
		if _, err := e.auth().UserDelete(ctx, &pb.AuthUserDeleteRequest{Name: root}); err != nil {
			// etcd says the same of a root that is gone as of a caller whom it does not know.
			if users, listErr := e.auth().UserList(ctx, &pb.AuthUserListRequest{}); listErr != nil || slices.Contains(users.Users, root) {
				return err
			}
		}
		_, err := e.auth().RoleDelete(ctx, &pb.AuthRoleDeleteRequest{Role: lockoutMark})
		return unless(rpctypes.ErrGRPCRoleNotFound, err)
	})
}

func (m *importer) lockOut(ctx context.Context) error {
	return all(m.etcds.all, func(e *etcd) error {
		err := e.lockOut(ctx)
		if errors.Is(err, errOwnUsers) {
			m.Say("see that nothing starts %v again: %v, so it would serve old keys", e, errOwnUsers)
		}
		return unless(errOwnUsers, err)
	})
}
